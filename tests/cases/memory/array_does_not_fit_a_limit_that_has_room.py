"""An array of 32 MiB is refused by an empty prefix that may take 98 MiB.

Each of 12 ranges has room for one chunk, and two chunks meet in about half of the puts.
With --control the limit is ten times as large.
"""

# Expected to fail: bug 4482.

from job import CONTROL, run


def scenario(job):
    first, *_ = job.ranks(12, memory="1GiB", limits="diag/=10%" if CONTROL else "diag/=1%")
    for number in range(40):
        if first("store.put_array('diag/a', numpy.zeros(4 << 20))") == "Full":
            return f"put {number} ended Full"
        first.must("_ = store.erase_prefix('diag/').wait()")
    return None


run(scenario)
