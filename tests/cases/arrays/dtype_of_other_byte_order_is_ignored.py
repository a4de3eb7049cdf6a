"""`get_array(key, dtype=">f8")` gives little-endian elements with OK: neither that type, nor a refusal.

A program that put big-endian numbers, and names that type in its get, writes other bytes to its model's
file with `tofile` than it read. An `out` of that type is refused.

Promise: docs/ensembles.md (a wrong type is refused), and get_array's "Raises InvalidArgument unless
it has the `dtype`".
With --control the type has the machine's byte order.
Needs: NumPy.
"""

from job import CONTROL, run

CODE = """
wanted = numpy.dtype("f8").newbyteorder(order)
array = numpy.arange(1, 4).astype(wanted)
store.put_array("depth", array)
got = store.get_array("depth", dtype=wanted)
wanted.str, got.dtype.str, got.tobytes() == array.tobytes()
"""


def scenario(job):
    got = job.ranks(3)[0](CODE, order="=" if CONTROL else "S")
    print("the type asked for, the type given, and whether the bytes agree:", got)
    assert got == "InvalidArgument" or isinstance(got, tuple)
    return (
        got != "InvalidArgument"
        and not got[2]
        and "the get gave another type than it was asked for"
    )


run(scenario)
