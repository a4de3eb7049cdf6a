"""An xarray variable that holds a masked column of 64-bit integers is saved with OK, and comes back
with other numbers.

With --control the column itself is given, which is refused.
"""

# Needs: zarr.

from job import CONTROL, run

NANOSECONDS = 1_800_000_000_000_000_001


def scenario(job):
    (rank,) = job.ranks(1)
    rank.must('import pandas; column = pandas.array([n, None], "Int64")', n=NANOSECONDS)
    rank.must('variable = pandas.DataFrame({"time": column}).to_xarray()["time"]')
    assert rank("int(variable.data[0])") == NANOSECONDS
    given = "column" if CONTROL else "variable"
    read = rank(f'store.put_array("a", {given}); int(store.get_array("a")[0])')
    return read not in (NANOSECONDS, "InvalidArgument") and f"{NANOSECONDS} was read as {read}"


run(scenario)
