"""For an array of up to 8 MiB, `get_range` gives elements from the start, but from the end it is OK with
bytes of the library's own head: the last 8 bytes of any array are b" array 1". A range that runs past
the size that `stat` gives is not clipped there, and has the head's bytes too.

Promise: holdfast.h: a negative offset "counts from the end", and "a range is clipped to the value".
`stat` gives the bytes of the elements as the size. Only docs/snapshot-format.md says that an
array's value has a tail. For a larger array the same read is refused, as the test
`cases.arrays.range_of_large_array_is_its_head` demands.

A read may be refused, or must give elements. With --control the same bytes are stored by `put`.
Needs NumPy.
"""

import struct

from job import CONTROL, run

CELLS = 1000
ELEMENTS = struct.pack(f"{CELLS}d", *range(CELLS))
READS = {
    "store.get_range('field', -8).value": ELEMENTS[-8:],
    "store.get_range('field', -80, 8).value": ELEMENTS[-80:-72],
    "b = bytearray(8); store.get_range_into('field', -8, b); bytes(b)": ELEMENTS[-8:],
    "store.get_range('field', store.stat('field').size - 8, 4096).value": ELEMENTS[-8:],
}


def scenario(job):
    ranks, faults = job.ranks(3), []
    put = "put" if CONTROL else "put_array"
    ranks[0].must(f"_ = store.{put}('field', numpy.arange({CELLS}, dtype='f8'))")
    for read, right in READS.items():
        got = ranks[1](read)
        if got not in (right, "InvalidArgument"):
            faults.append(f"{read} gave {got}, not {right}")
    return "\n".join(faults)


run(scenario)
