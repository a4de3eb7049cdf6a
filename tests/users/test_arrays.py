"""Arrays and checkpoints, in a running job and in its snapshot."""

import random
import signal
import threading

import numpy
from numpy.testing import assert_array_equal

import holdfast
from jobs import BUILD, JobTest, eventually, shell

MIB = 1 << 20
DIES_IN_A_PUT = """
import holdfast, numpy
store = holdfast.open()
store.wait("go", timeout=None)
store.put_array("big", numpy.ones(400 << 20, "u1"))
"""
SAVES_PARTS = """
import holdfast, numpy, sys
store = holdfast.attach()
saved = store.checkpoints("model", parts=2)
saved.resume_member()
print("ready")
for line in sys.stdin:
    saved.put(*map(int, line.split()), numpy.zeros(1))
    print("saved")
"""


def random_slice(draw, extent):
    if extent > 0 and draw.random() < 0.2:
        return draw.randrange(-extent, extent)
    ends = [draw.choice([None, draw.randint(-extent - 2, extent + 2)]) for _ in range(2)]
    return slice(*ends, draw.choice([None, 1, 2, 7, -1, -3]))


class ArrayTest(JobTest):
    def stored_bytes(self):
        return self.store.status()["data"]["bytes"]

    def assert_same(self, got, wanted):
        self.assertEqual((got.shape, got.dtype), (wanted.shape, wanted.dtype))
        assert_array_equal(got, wanted)


class Arrays(ArrayTest):
    def test_shape_type_and_order_are_kept(self):
        store = self.open()
        types = ["?", "i1", "u2", "i4", "i8", "f2", "f4", "f8", "c16", "S3", "U2", "M8[s]"]
        for dtype in types:
            for shape in [(), (0,), (5,), (3, 0, 2), (2, 3, 4)]:
                for order in "CF":
                    cells = numpy.arange(int(numpy.prod(shape))).astype(dtype)
                    array = numpy.array(cells.reshape(shape), order=order)
                    store.put_array("a", array)
                    got = store.get_array("a")
                    self.assert_same(got, array)
                    self.assertTrue(got.flags[order] and got.flags.writeable)
        store.put_array("a", numpy.arange(9, dtype=">i4")[::-2])
        self.assert_same(store.get_array("a"), numpy.arange(9, dtype="i4")[::-2])
        self.assertIsNone(store.get_array("absent"))

    def test_slices_are_those_of_numpy(self):
        store, draw = self.open(), random.Random(1)
        small = numpy.arange(7 * 5 * 6, dtype="i2").reshape(7, 5, 6)
        large = numpy.arange(1500 * 700 * 3, dtype="i4").reshape(1500, 700, 3)
        for array, tries in ((small, 300), (small.T, 300), (large, 25), (large.T, 25)):
            store.put_array("a", array)
            for _ in range(tries):
                index = [random_slice(draw, extent) for extent in array.shape]
                index = draw.choice([index, index[:1], [..., index[2]], [index[0], ..., index[2]]])
                wanted = numpy.asarray(array[tuple(index)])
                self.assert_same(store.get_array("a", tuple(index)), wanted)
                out = numpy.zeros(wanted.shape, array.dtype, draw.choice("CF"))
                self.assertIs(store.get_array("a", tuple(index), out=out), out)
                self.assert_same(out, wanted)

    def test_bad_arguments_name_their_cause(self):
        store = self.open()
        store.put_array("a", numpy.zeros((2, 3)))
        store["plain"] = b"bytes"
        for call, cause in [
            (lambda: store.get_array("a", dtype="f4"), r"f8 \(2, 3\).*f4"),
            (lambda: store.get_array("a", out=numpy.zeros((3, 2))), r"f8 \(3, 2\)"),
            (lambda: store.get_array("a", out=numpy.zeros((2, 6))[:, ::2]), "contiguous"),
            (lambda: store.get_array("a", numpy.s_[0, 3]), "index 3 is outside axis 1"),
            (lambda: store.get_array("a", numpy.s_[0, 0, 0]), "3 axes"),
            (lambda: store.get_array("a", numpy.s_[::0]), "step"),
            (lambda: store.get_array("a", [0, 1]), "an index"),
            (lambda: store.get_array("plain"), "plain bytes"),
            (lambda: store.put_array("a", numpy.array([None])), "object"),
            (lambda: store.put_array("a" * 901, [1]), "900"),
            (lambda: store.checkpoints("c", parts=0), "parts is 0"),
            (lambda: store.checkpoints("c", parts=2).put(1, 2, [1]), "0 to 1"),
        ]:
            self.assertRaisesRegex(holdfast.InvalidArgument, cause, call)

    def test_racing_writers_tear_nothing_and_leave_nothing(self):
        store, torn = self.open(retry_for=60), []

        def race(number):
            for turn in range(5):
                store.put_array("a", numpy.full(9 * MIB + turn, 10 * number + turn, "u1"))
                got = store.get_array("a")
                if got.min() != got.max() or len(got) != 9 * MIB + got[0] % 10:
                    torn.append(got)

        threads = [threading.Thread(target=race, args=(number,)) for number in range(3)]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        self.assertEqual((torn, list(store)), ([], ["a"]))
        eventually(lambda: 9 * MIB < self.stored_bytes() < 10 * MIB)
        del store["a"]
        eventually(lambda: self.stored_bytes() < MIB)
        self.assertRaises(KeyError, lambda: store["a"])
        self.assertNotIn("a", store)

    def test_a_dead_writers_array_is_absent_and_the_next_write_frees_it(self):
        store = self.open({1: DIES_IN_A_PUT}, retry_for=60)
        store["go"] = b""
        eventually(lambda: store.status(0)["data"]["bytes"] > 32 * MIB)
        self.signal(signal.SIGKILL, 1)
        eventually(store.down_ranks)
        self.assertIsNone(store.get_array("big"))
        store.put_array("big", [1])
        # Chunks that were on their way when it died have landed or been given up by now.
        eventually(lambda: self.stored_bytes() < 17 * MIB)

    def test_a_dead_writers_chunks_are_freed_though_nobody_writes_its_key_again(self):
        store = self.open({1: DIES_IN_A_PUT}, retry_for=60)
        store.put_array("big", numpy.arange(2.0 * MIB))
        store["go"] = b""
        eventually(lambda: store.status(0)["data"]["bytes"] > 48 * MIB)
        self.signal(signal.SIGKILL, 1)
        eventually(store.down_ranks)
        eventually(lambda: self.stored_bytes() < 17 * MIB)
        self.assert_same(store.get_array("big"), numpy.arange(2.0 * MIB))

    def test_fortran_sees_the_same_elements_at_the_same_indices(self):
        store, grid = self.open(), numpy.arange(12.0).reshape(3, 4)
        store.put_array("rows", grid)
        store.put_array("cols", numpy.asfortranarray(grid))
        shell(BUILD / "bin/fortran_ensemble", env={"HOLDFAST_DIR": self.scratch})
        self.assert_same(store.get_array("section"), grid[:, 1::2])
        self.assert_same(store.get_array("integers"), numpy.array([1, 2, 3], "i4"))
        self.assert_same(store.get_array("complex"), numpy.array([1 + 2j], "c8"))
        self.assert_same(store.checkpoints("model").get(7, 0), grid)
        self.assertNotIn("cols", store)

    def test_a_snapshot_is_read_with_no_job(self):
        store, large = self.open(), numpy.arange(3.0 * MIB).reshape(3, -1)
        values = {f"key/{n}": bytes([n % 256]) * (n * 37 % 50_000) for n in range(3000)}
        for key, value in values.items():
            store[key] = value
        store.put_array("large", large)
        store.checkpoints("model").put(4, 0, [1, 2])
        store.snapshot(self.scratch / "saved").wait()
        with holdfast.open_snapshot(self.scratch / "saved") as saved:
            self.assertEqual({key: saved[key] for key in saved.scan("key/")}, values)
            self.assertEqual(saved.get("key/7").version, store.get("key/7").version)
            self.assertIsNone(saved.get("absent"))
            self.assert_same(saved.get_array("large", numpy.s_[1, 5:9]), large[1, 5:9])
            self.assertEqual(saved.checkpoints("model").latest(), 4)
            self.assertRaisesRegex(holdfast.InvalidArgument, "restore", saved.put, "a", b"")
        self.assertRaises(holdfast.Closed, saved.get, "key/7")
        file = next((self.scratch / "saved").glob("range-*"))
        file.write_bytes(file.read_bytes()[:-1])
        with self.assertRaisesRegex(holdfast.Error, "damaged"):
            list(holdfast.open_snapshot(self.scratch / "saved"))
        self.assertRaisesRegex(
            holdfast.Error, "none", holdfast.open_snapshot, self.scratch / "none"
        )


class Checkpoints(ArrayTest):
    def start_model(self, life=1):
        handles = [self.store.checkpoints("model", parts=2) for _ in range(2)]
        return handles, [handle.resume(life) for handle in handles][0]

    def test_only_whole_steps_are_seen_and_only_the_newest_are_kept(self):
        self.open()
        (one, other), latest = self.start_model()
        for step in range(5):
            one.put(step, 0, numpy.full(9 * MIB, step, "u1"))
            self.assertEqual(one.latest(), latest)
            self.assertIsNone(other.get(step, 0))
            other.put(step, 1, [step])
            latest = step
        self.assertEqual([one.get(step, 1) for step in range(5)], [None, None, None, [3], [4]])
        eventually(lambda: self.stored_bytes() < 19 * MIB)
        single = self.store.checkpoints("model")
        self.assertRaisesRegex(holdfast.InvalidArgument, "2 parts", single.get, single.latest(), 0)

    def test_parts_from_before_a_restart_do_not_mix_with_later_ones(self):
        self.open()
        old, _ = self.start_model()
        for step, part in (1, 0), (1, 1), (2, 0):
            old[part].put(step, part, [0])
        new, latest = self.start_model(2)
        new[1].put(2, 1, [1])
        self.assertRaisesRegex(holdfast.Conflict, "is over", old[0].put, 2, 0, [0])
        self.assertEqual((latest, new[0].latest()), (1, 1))
        new[0].put(2, 0, [1])
        self.assertEqual([old[0].get(old[0].latest(), part) for part in (0, 1)], [[1], [1]])

    def test_a_slow_starter_is_no_restart(self):
        store = self.open()
        early, late = (store.checkpoints("model", parts=2) for _ in range(2))
        early.resume(1)
        early.put(1, 0, [0])
        self.assertRaisesRegex(holdfast.InvalidArgument, "HOLDFAST_LIFE", late.resume_member)
        self.assertIsNone(late.resume(1))
        late.put(1, 1, [0])
        self.assertEqual(late.latest(), 1)

    def test_guests_that_die_in_their_first_step_are_seen_to_restart(self):
        def start(life):
            program = f"import os; os.environ['HOLDFAST_LIFE'] = '{life}'{SAVES_PARTS}"
            guests = [self.start_program(program, stdin=-1) for _ in range(2)]
            self.assertEqual([guest.stdout.readline() for guest in guests], ["ready\n"] * 2)
            return guests

        def save(guests, part):
            print(1, part, file=guests[part].stdin, flush=True)
            self.assertEqual(guests[part].stdout.readline(), "saved\n")

        saved = self.open().checkpoints("model", parts=2)
        save(start(1), 0)
        again = start(2)
        save(again, 1)
        self.assertIsNone(saved.latest())
        save(again, 0)
        self.assertEqual(saved.latest(), 1)
