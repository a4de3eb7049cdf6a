"""A pandas table with a column of 64-bit integers beside one of floats is saved with OK, and comes
back with other numbers. So does a column of integers that has a masked element.

With --control the same values are given as a list and as NumPy's masked array, which are refused.
"""

# Needs: zarr.

from job import CONTROL, run

NANOSECONDS = 1_800_000_000_000_000_001
PANDAS = 'pandas.DataFrame({"time": [n], "depth": [0.5]})', 'pandas.array([n, None], "Int64")'
PLAIN = "[[n, 0.5]]", "numpy.ma.array([n, 0], mask=[False, True])"


def scenario(job):
    job.ranks(3)
    guest = job.guest()
    guest.must("import pandas", n=NANOSECONDS)
    read = [
        guest(f'store.put_array("a", {value}); int(store.get_array("a").flat[0])')
        for value in (PLAIN if CONTROL else PANDAS)
    ]
    return set(read) - {NANOSECONDS, "InvalidArgument"} and f"{NANOSECONDS} was read as {read}"


run(scenario)
