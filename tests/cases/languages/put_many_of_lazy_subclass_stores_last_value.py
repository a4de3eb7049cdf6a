"""`put_many` of a dict or list subclass that makes its values on demand, in one buffer, stores the
last value under every key, and gives a version for each. So do `put_many_async` and `batch`.

Promise: holdfast.h (values are copied) and docs/guarantees.md: a get gives bytes that were never
put under that key.
With --control the same classes do not derive from dict or list.
Needs: NumPy.
"""

from job import CONTROL, run

CLASSES = """
import collections.abc

def pairs(keys):
    buffer = numpy.empty(8, "u1")
    for number, key in enumerate(keys):
        buffer[:] = number
        yield key, buffer

class Lazy:
    def __init__(self, keys):
        self.names = keys
        if not control:
            super().__init__(dict.fromkeys(keys))
    def __len__(self):
        return len(self.names)

class Blocks(Lazy, collections.abc.Mapping if control else dict):
    def __iter__(self):
        return iter(self.names)
    def __getitem__(self, key):
        return numpy.full(8, self.names.index(key), "u1")
    def items(self):
        return pairs(self.names)

class Pairs(Lazy, object if control else list):
    def __iter__(self):
        return pairs(self.names)

class Calls(Lazy, object if control else list):
    def __iter__(self):
        return (holdfast.Call.put(*pair) for pair in pairs(self.names))
"""
PUTS = [
    "store.put_many(Blocks(keys))",
    "store.put_many(Pairs(keys))",
    "store.put_many_async(Blocks(keys)).wait()",
    "store.batch(Calls(keys))",
]


def scenario(job):
    writer, reader, _ = job.ranks(3)
    assert writer(CLASSES, control=CONTROL) is None
    wrong = 0
    for way, put in enumerate(PUTS):
        keys = [f"{way}/{number}" for number in range(4)]
        versions = writer(put, keys=keys)
        if versions == "InvalidArgument" and not CONTROL:
            continue
        assert len(versions) == 4 and all(isinstance(each, int) for each in versions), versions
        stored = reader("[store[key] for key in keys]", keys=keys)
        print(f"{put}: OK, and the values begin with", [value[0] for value in stored])
        wrong += stored != [bytes([number]) * 8 for number in range(4)]
    return wrong and f"{wrong} of {len(PUTS)} batches said OK, and stored other keys' values"


run(scenario)
