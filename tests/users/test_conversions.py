"""Each language stores exactly the caller's elements, or refuses."""

import collections
import ctypes
import random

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
