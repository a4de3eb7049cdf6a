"""An array inside a wrapper, such as the PickleBuffer of pickle's protocol 5, escapes the checks
that the array itself gets. With OK:

- a put of a view of some fields stores the other fields too, not zeros;
- `get_into` such a view overwrites the other fields of the caller's array;
- `put` and `put_array` store a masked array's masked elements as data, also through a memoryview;
- a put of a ctypes union stores its pointer, also through a memoryview.

Promise: __init__.py ("refuses pointers and masked elements, and zeroes fields outside a view").
Refusing the wrapper would be right too.
With --control the arrays are passed as they are.
Needs: NumPy.
"""

import struct

from job import CONTROL, run

ARRAYS = """
import ctypes, pickle
class Either(ctypes.Union):
    _fields_ = [("text", ctypes.c_char_p), ("number", ctypes.c_long)]
def cells():
    return numpy.array([(1, 77, 2), (3, 88, 4)], [("u", "<i4"), ("other", "<i4"), ("v", "<i4")])
masked = numpy.ma.masked_values([1.0, -999.0, 3.0], -999.0)
"""
WITH_ZEROS = struct.pack("<6i", 1, 0, 2, 3, 0, 4)


def scenario(job):
    rank = job.ranks(3)[0]
    rank.must(ARRAYS)
    assert isinstance(rank("put", "zeros", WITH_ZEROS), int)
    wrong = []
    for wrap in [""] if CONTROL else ["pickle.PickleBuffer", "memoryview"]:
        checks = {
            "put of some fields": (
                f"store.put('k', {wrap}(cells()[['u', 'v']])); numpy.frombuffer(store['k'], '<i4').tolist()",
                [1, 0, 2, 3, 0, 4],
            ),
            "get_into some fields": (
                f"to = cells(); store.get_into('zeros', {wrap}(to[['u', 'v']])); to['other'].tolist()",
                [77, 88],
            ),
            "put of a masked array": (
                f"store.put('m', {wrap}(masked)); numpy.frombuffer(store['m']).tolist()",
                "InvalidArgument",
            ),
            "put_array of a masked array": (
                f"store.put_array('a', {wrap}(masked)); store.get_array('a').tolist()",
                "InvalidArgument",
            ),
            "put of a pointer": (
                f"store.put('p', {wrap}(Either(text=b'text'))); list(store['p'])",
                "InvalidArgument",
            ),
        }
        for name, (code, right) in checks.items():
            got = rank(code)
            assert got == "InvalidArgument" or isinstance(got, list), got
            print(f"{wrap or 'the array'}, {name}: {got}; right is {right}")
            if got not in (right, "InvalidArgument"):
                wrong.append(f"{name} ({wrap})")
    return wrong and "OK, but wrong: " + "; ".join(wrong)


run(scenario)
