"""`finish(more=...)` is given a sequence that makes each payload on demand, in one buffer. It returns True,
and every child has the last payload.

Promise: L9 (the winning finish adds its children), and C1 (values are copied). `put_many` and the array
calls were mended for such sequences.

Cause: `Claim.finish` in ensemble.py refuses only iterators, and takes `list(more)` before any bytes are
copied. This is Python's form of `cpp_finish_of_view_gives_all_children_one_payload`.

In the control the sequence gives copies.
"""

from job import CONTROL, run

CODE = """
import struct

class Cells:
    buffer = bytearray(4)

    def __iter__(self):
        for cell in range(3):
            struct.pack_into("i", self.buffer, 0, cell)
            yield bytes(self.buffer) if is_control else self.buffer

ledger = store.growing_ledger("search", 1)
ledger.seal()
next(ledger).finish(more=Cells())
sorted(struct.unpack("i", task.payload)[0] for task in ledger if task.finish())
"""


def scenario(job):
    job.ranks(3)
    got = job.guest()(CODE, is_control=CONTROL)
    return got not in ([0, 1, 2], "InvalidArgument") and f"the children 0, 1 and 2 became {got}"


run(scenario)
