"""Python: put_array and checkpoints.put store a list of masked arrays with its masked elements
as data.
"""

from job import CONTROL, run


def scenario(job):
    rank = job.ranks(3)[0]
    rank.must(
        "u = numpy.ma.masked_values([1.0, -999.0, 3.0], -999.0); v = u.copy(); saved = store.checkpoints('m', 1)"
    )
    fields = "numpy.ma.stack([u, v])" if CONTROL else "[u, v]"
    got = [
        rank(f"store.put_array('wind', {fields}); store.get_array('wind').tolist()"),
        rank(f"saved.put(1, 0, {fields}); saved.get(1, 0).tolist()"),
    ]
    print("put_array and checkpoints.put, read back:", got)
    return got != ["InvalidArgument"] * 2 and "masked elements were stored as data, with no error"


run(scenario)
