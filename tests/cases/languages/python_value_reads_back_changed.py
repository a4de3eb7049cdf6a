"""Python: something that a call has accepted reads back as something else.

Seeded arrays, wrappers and lists go through every call that takes data. Each must read back the same,
or be refused. An array with no mask must be accepted, and is all that --control gives.
"""

import ctypes
import pickle
import random

import numpy

import holdfast
from job import CONTROL, run

SEEDS = 400
TYPES = "u1", "<i2", ">i4", "i8", "u8", "f4", ">f8", "c16"
ELEMENTS = [
    *(True, 0, -7, 2**53 + 1, 2**63 - 1, 2**63 + 1, 2**64, 0.1, 2j, "a", "b\0", b"c", b"d\0"),
    *(numpy.uint64(2**64 - 1), numpy.int64(-(2**62) - 1), numpy.float32(0.1), numpy.int8(3)),
]


class Either(ctypes.Union):
    _fields_ = (("text", ctypes.c_char_p), ("number", ctypes.c_long))


class HasEither(ctypes.Structure):
    _fields_ = (("either", Either),)


class Heir(HasEither):
    _fields_ = (("more", ctypes.c_long),)


class Rows(list):
    """Gives all its rows in one buffer."""

    def __iter__(self):
        buffer = numpy.empty_like(self[0])
        for row in super().__iter__():
            buffer[...] = row
            yield buffer


class LazyPair:
    def __init__(self, key, buffer, content):
        self.key, self.buffer, self.content = key, buffer, content

    def __iter__(self):
        self.buffer[:] = self.content
        return iter((self.key, self.buffer))


def calls_on_bytes(store, name):
    def by(put):
        return lambda value: (put(value), store[name])[1]

    def append(value):
        log = store.log(name + "/log")
        return next(log.read(log.append(value)))[1]

    def finish(value):
        ledger = store.ledger(name + "/ledger", 1)
        next(ledger).finish(value)
        return ledger.result(0)

    def queued(value):
        queue = store.queue()
        queue.submit([holdfast.Call.put(name, value)])
        queue.collect()

    for put in (
        lambda value: store.put(name, value),
        lambda value: store.put_if(name, value, 0),
        lambda value: store.put_many({name: value}),
        lambda value: store.put_many(iter([(name, value)])),
        lambda value: store.put_async(name, value).wait(),
        queued,
    ):
        yield by(put)
        store.erase(name)
    yield from (append, finish)


def calls_on_arrays(store, name):
    saved = store.checkpoints(name + "/model")
    saved.resume_alone()
    for both in (
        lambda value: (store.put_array(name, value), store.get_array(name)),
        lambda value: (saved.put(1, 0, value), saved.get(1, 0)),
        lambda value: (saved.start_put(2, 0, value), saved.wait(), saved.get(2, 0)),
        lambda value: (saved.put_fields(3, 0, {"f": value}), saved.get_field(3, 0, "f")),
    ):
        yield lambda value, both=both: both(value)[-1].tolist()


def an_array(draw):
    shape = [draw.randint(1, 4) for _ in range(draw.randint(1, 3))]
    numbers = [draw.randrange(256) for _ in range(numpy.prod(shape))]
    array = numpy.array(numbers, draw.choice(TYPES)).reshape(shape)
    array = array.transpose(draw.sample(range(array.ndim), array.ndim))
    return array[tuple(slice(None, None, draw.choice([1, 1, 2, -1])) for _ in shape)]


def a_trial(draw):
    """The calls, the value, what it must read back as, and whether it may be refused."""
    array = an_array(draw)
    wrap = draw.choice([lambda same: same, memoryview, pickle.PickleBuffer])
    calls, right = draw.choice(
        [(calls_on_bytes, array.tobytes()), (calls_on_arrays, array.tolist())]
    )
    kind = (
        "array"
        if CONTROL
        else draw.choice(["array", "mask", "pointer", "fields", "rows", "list", "lists"])
    )
    if kind == "array":
        return calls, wrap(array), right, False
    if kind == "mask":
        return calls, wrap(wrap(numpy.ma.array(array, mask=True))), None, True
    if kind == "pointer":
        return calls_on_bytes, wrap(draw.choice([Either, HasEither, Heir])()), None, True
    if kind == "fields":
        cells = numpy.array([(1, 2, 3)] * 2, "u1,u1,u1")
        return calls_on_bytes, wrap(cells[["f0", "f2"]]), b"\1\0\3" * 2, True
    if kind == "rows":
        return (
            calls_on_arrays,
            Rows([array, array + 1]),
            [array.tolist(), (array + 1).tolist()],
            False,
        )
    elements = draw.choices(ELEMENTS, k=draw.randint(1, 3))
    right = [each.item() if isinstance(each, numpy.generic) else each for each in elements]
    if kind == "list":
        return calls_on_arrays, elements, right, True
    return calls_on_arrays, [(each,) for each in elements], [[each] for each in right], True


def faults_of(store, seed):
    calls, value, right, may_refuse = a_trial(random.Random(seed))
    for number, call in enumerate(calls(store, f"seed/{seed}")):
        try:
            if (got := call(value)) != right:
                yield f"seed {seed}, call {number}: {value!r:.80} reads back as {got!r:.80}"
        except holdfast.InvalidArgument as error:
            if not may_refuse:
                yield f"seed {seed}, call {number}: {error}"


def all_faults(store):
    faults = [fault for seed in range(SEEDS) for fault in faults_of(store, seed)]
    shared = bytearray(1)
    store.put_many(
        [LazyPair(key, bytearray(1) if CONTROL else shared, key) for key in (b"a", b"b")]
    )
    return faults + ["a pair got the next one's value"] * (store["a"] != b"a")


def scenario(job):
    rank = job.add(job.quiet_env(rank=0, size=1), loads=__file__)
    assert rank.answer() == "open"
    faults = rank(all_faults)
    assert isinstance(faults, list), faults
    print(*faults[:20], sep="\n")
    return faults and f"{len(faults)} calls stored something else, or refused a plain array"


if __name__ == "__main__":
    run(scenario)
