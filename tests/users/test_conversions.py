"""Each language stores exactly the caller's elements, or refuses."""

import collections
import ctypes
import itertools
import random
import sys
import threading

import numpy
from numpy.testing import assert_array_equal

import holdfast
from jobs import JobTest

KINDS = ["?", "i1", "u2", "i4", "i8", "f2", "f4", "f8", "c8", "c16", "S3", "U2", "M8[s]", "m8[5ms]"]


def random_array(draw, kinds=KINDS, most_axes=5):
    """An array of any layout: permuted, with gaps, reversed, broadcast, byte-swapped or empty."""
    shape = [draw.choice([0] + [1, 2, 3, 4, 5] * 4) for _ in range(draw.randint(0, most_axes))]
    cells = [draw.randrange(100) for _ in range(int(numpy.prod(shape)))]
    kind = numpy.dtype(draw.choice(kinds))
    cells = numpy.array(cells, int) % 2 if kind.kind == "b" else numpy.array(cells, int)
    array = cells.astype(kind.newbyteorder(draw.choice("<>"))).reshape(shape)
    for _ in range(draw.randint(0, 3)):
        change, axes = draw.randrange(4), array.ndim
        if change == 0:
            array = array.transpose(draw.sample(range(axes), axes))
        elif change == 1:
            array = array[(*(slice(None, None, draw.choice([1, 2, -1])) for _ in range(axes)), ...)]
        elif change == 2:
            array = array.copy(order=draw.choice("CFK"))
        elif axes < most_axes:
            array = numpy.broadcast_to(array, (2, *array.shape))
    return array


class Python(JobTest):
    size = 1

    def assert_same(self, got, wanted):
        self.assertEqual((got.shape, got.dtype), (wanted.shape, wanted.dtype.newbyteorder("=")))
        assert_array_equal(got, wanted)

    def test_arrays_of_any_layout_come_back_as_they_were(self):
        store, draw = self.open(retry_for=60), random.Random(1)
        saved = store.checkpoints("model")
        for step in range(1500):
            array = random_array(draw)
            store.put_array("a", array)
            self.assert_same(store.get_array("a"), array)
            if step % 10 == 0:
                saved.put(step, 0, array)
                self.assert_same(saved.get(step, 0), array)

    def test_a_large_array_with_moved_axes_comes_back_as_it_was(self):
        store = self.open(retry_for=60)
        array = numpy.moveaxis(numpy.arange(30 * 200 * 200.0).reshape(30, 200, 200), 0, -1)
        store.put_array("a", array)
        self.assert_same(store.get_array("a"), array)

    def test_plain_values_of_any_layout_are_stored_and_read_in_c_order(self):
        store, draw = self.open(retry_for=60), random.Random(2)
        for _ in range(1000):
            array = random_array(draw, KINDS[:-2])
            store.put("a", array)
            self.assertEqual(store["a"], array.tobytes())
            into = numpy.zeros_like(array)
            store.get_into("a", into)
            assert_array_equal(into, array)

    def test_large_values_of_any_layout_are_stored_and_read_up_to_any_byte(self):
        store, draw = self.open(retry_for=60), random.Random(3)
        cells = numpy.arange(60 * 70 * 80, dtype="i4").reshape(60, 70, 80)
        for view in (numpy.transpose, lambda a: a[::-1, 1:, ::2], lambda a: a.swapaxes(0, 1)):
            wanted = view(cells).tobytes()
            store.put("a", view(cells))
            self.assertTrue(store["a"] == wanted)
            for size in (0, len(wanted), *(draw.randrange(len(wanted)) for _ in range(5))):
                store.put("a", wanted[:size])
                into = view(numpy.full_like(cells, -1))
                store.get_into("a", memoryview(into) if size % 2 else into)
                self.assertTrue(into.tobytes() == wanted[:size].ljust(len(wanted), b"\xff"), size)

    def test_packing_lets_other_threads_run(self):
        store, ticks = self.open(retry_for=60), []
        mask = numpy.ones((1440, 721, 64), "u1", order="F")
        self.addCleanup(sys.setswitchinterval, sys.getswitchinterval())
        sys.setswitchinterval(60)  # So the other thread runs only if this one lets go of the GIL.
        go = threading.Event()
        other = threading.Thread(target=lambda: ticks.append(go.wait()))
        other.start()

        def pairs():
            go.set()
            yield "mask", mask
            ticks.append("packed")

        store.put_many(pairs())
        other.join()
        self.assertEqual(ticks, [True, "packed"])

    def test_a_view_of_some_fields_neither_stores_nor_changes_the_others(self):
        store = self.open(retry_for=60)
        fields = [("depth", "i4"), ("bed", "i4"), ("speed", "f8")]
        for chosen, align, index in itertools.product(
            (["depth", "speed"], ["depth", "bed"], ["bed", "speed"]),
            (False, True),
            (slice(None), slice(None, None, -1)),
        ):
            kind = numpy.dtype(fields, align=align)
            theirs, mine = numpy.array([(1, 2, 3)] * 2, kind), numpy.array([(7, 8, 9)] * 2, kind)
            before = mine.copy()
            store.put("flow", theirs[chosen][index])
            store.get_into("flow", mine[chosen][index])
            stored = numpy.frombuffer(store["flow"], kind)
            for name in kind.names:
                assert_array_equal(stored[name], theirs[name] if name in chosen else 0)
                assert_array_equal(mine[name], (theirs if name in chosen else before)[name])

    def test_pointers_are_refused(self):
        store = self.open(retry_for=60)

        def holders(field):
            fields = {"_fields_": [("Pz", ctypes.c_int), ("second", field)]}
            yield field
            yield type("Plain", (ctypes.Structure,), fields)
            yield type("Packed", (ctypes.Structure,), {"_pack_": 1, **fields})
            yield type("Either", (ctypes.Union,), fields)

        simple = ctypes.c_void_p, ctypes.c_char_p, ctypes.c_wchar_p, ctypes.py_object
        for pointer in (*simple, ctypes.POINTER(ctypes.c_int), ctypes.CFUNCTYPE(None)):
            for kind, call in itertools.product(holders(pointer), (store.put, store.get_into)):
                self.assertRaisesRegex(holdfast.InvalidArgument, "pointer", call, "a", (kind * 2)())
        for kind in holders(ctypes.c_double * 2):
            store.put("a", (kind * 2)())
            self.assertEqual(store["a"], bytes(2 * ctypes.sizeof(kind)))

    def test_the_head_of_a_large_array_is_no_result_of_a_task(self):
        store = self.open(retry_for=60)
        store.put_array("a", numpy.ones(1_100_000))
        claim = next(iter(store.ledger("tasks", 1)))
        with self.assertRaisesRegex(holdfast.InvalidArgument, "head"):
            claim.finish(store.get("a").value)
        self.assertTrue(claim.finish(b"a"))

    def test_masked_elements_are_refused_at_any_depth(self):
        store, masked = self.open(retry_for=60), numpy.ma.masked_values([1.0, -9.0], -9.0)

        class Variable:  # As of a netCDF file.
            def __array__(self, *_args, **_options):
                return masked

        class Members:  # A sequence with no base class.
            def __len__(self):
                return 2

            def __getitem__(self, index):
                return [masked, masked][index]

        for values in (
            Members(),
            masked,
            [masked, masked],
            ([[1.0, 2.0]], [masked]),
            collections.deque([masked]),
            [1.0, numpy.ma.masked],
            Variable(),
            [Variable()],
        ):
            self.assertRaisesRegex(holdfast.InvalidArgument, "mask", store.put_array, "a", values)
        store.put_array("a", [numpy.ma.array([1.0, 2.0]), (3.0, 4.0)])
        self.assertEqual(store.get_array("a").tolist(), [[1.0, 2.0], [3.0, 4.0]])
        with self.assertRaisesRegex(holdfast.InvalidArgument, "mask"):
            store.get_array("a", 0, out=masked)

    def test_other_buffers_keep_their_type(self):
        store = self.open(retry_for=60)
        for values in (bytearray(3), (ctypes.c_float * 2 * 3)(), [memoryview(bytes(4)).cast("h")]):
            store.put_array("a", values)
            self.assert_same(store.get_array("a"), numpy.asarray(values))

    def test_what_is_no_array_is_refused(self):
        store, endless = self.open(), []
        endless.append(endless)
        for values in (endless, [[1, 2], [3]], numpy.zeros(1, "M8[1000000000ms]")):
            self.assertRaises(holdfast.InvalidArgument, store.put_array, "a", values)
