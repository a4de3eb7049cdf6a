"""A loop that reads two arrays and keeps a small result grows by 2 MiB a round.

With --control each read goes into a new numpy.empty.
"""

from job import CONTROL, run

# After one larger array is freed, glibc serves this size from its heap.
LOOP = f"""
def unexplained_mib():
    shape, kept, sizes = (1700, 1700), [], []
    store.put_array("depth", numpy.ones(shape))
    numpy.ones((2000, 1900)).sum()
    for turn in range(1, 201):
        old = store.get_array("depth", out=numpy.empty(shape) if {CONTROL} else None)
        new = store.get_array("depth", out=numpy.empty(shape) if {CONTROL} else None)
        kept.append((new - old)[::10, ::10].copy())
        if turn % 100 == 0:
            resident = int(open("/proc/self/status").read().split("VmRSS:")[1].split()[0]) << 10
            sizes.append(resident - sum(each.nbytes for each in kept) >> 20)
    return sizes
unexplained_mib()
"""


def scenario(job):
    before, after = job.ranks(1)[0](LOOP)
    return after - before > 66 and f"100 rounds took {after - before} MiB more than they keep"


run(scenario)
