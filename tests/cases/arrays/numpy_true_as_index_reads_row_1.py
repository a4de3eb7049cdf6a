"""An index of `numpy.True_` reads row 1, where NumPy adds an axis and `True` is refused.

With --control the index is `True`.
"""

from job import CONTROL, run


def scenario(job):
    rank = job.ranks(1)[0]
    rank.must("store.put_array('a', numpy.eye(3)); None")
    got = rank(f"store.get_array('a', {'True' if CONTROL else 'numpy.True_'}).tolist()")
    return got != "InvalidArgument" and f"the read gave {got}"


run(scenario)
