"""Copying or renaming an array with get and put works up to 8 MiB, and silently loses a larger
one.
"""

from job import CONTROL, run

ELEMENTS = 1_000_000 if CONTROL else 1_100_000  # 8.0 or 8.8 MB; chunks begin above 8 MiB.


def scenario(job):
    rank = job.ranks(3)[0]
    rank.must(f"field = numpy.arange({ELEMENTS}.0); store.put_array('new', field); None")
    rank.must("store['current'] = store['new']; del store['new']")  # A rename.
    there, size, same = rank(
        "got = store.get_array('current')\n"
        "'current' in store, len(store['current']), None if got is None else bool((got == field).all())"
    )
    print(f"the key is there: {there}, with {size} bytes; get_array gives the array: {same}")
    return not same and "the renamed array is gone, and no call gave an error"


run(scenario)
