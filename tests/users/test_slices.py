"""Ranges, slices and stat: from a rank, a guest and a snapshot, and through failures."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy

import holdfast
from holdfast import Call
from jobs import JobTest, eventually

BYTES = numpy.random.default_rng(1).bytes(3_000_000)


class Parts(JobTest):
    def readers(self):
        self.store.snapshot(self.scratch / "saved").wait()
        saved = holdfast.open_snapshot(self.scratch / "saved")
        return self.store, holdfast.attach(self.scratch, retry_for=120), saved

    def test_a_range_is_that_part_of_the_value(self):
        store = self.open(retry_for=120)
        sizes = 0, 1, 1000, 100_000, len(BYTES)
        versions = {size: store.put(f"v{size}", BYTES[:size]) for size in sizes}
        offsets = 0, 1, 999, 70_000, 2**62, -1, -40_000, -(2**26)
        ranges = [(offset, n) for offset in offsets for n in (0, 7, 40_000, 200_000, None)]
        for reader in self.readers():
            for size, version in versions.items():
                key = f"v{size}"
                self.assertEqual(reader.stat(key), (size, version, None, None))
                self.assertIn(key, reader)
                batch = reader.batch([Call.get_range(key, *each) for each in ranges])
                for (offset, length), batched in zip(ranges, batch):
                    wanted = BYTES[:size][offset:][:length], version, size
                    for item in batched, reader.get_range(key, offset, length):
                        self.assertTrue((item.value, item.version, item.whole_size) == wanted)
            room = numpy.full(20, 9, "u1")
            loaded = reader.get_range_into("v1000", 994, room[::2])
            self.assertEqual((loaded.size, loaded.whole_size), (6, 1000))
            self.assertEqual(room[::2].tobytes(), BYTES[994:1000] + b"\x09" * 4)
            self.assertIsNone(reader.get_range("absent", 0, 1))
            self.assertIsNone(reader.stat("k" * 1024))
            self.assertNotIn("absent", reader)
            for bad in ("v1", 0, -1), ("v1", 0.5), ("v1", 2**63), ("v1", -(2**26) - 1), ("", 0):
                self.assertRaises(holdfast.InvalidArgument, reader.get_range, *bad)
            for bad in "", "k" * 1025, 7:
                self.assertRaises(holdfast.InvalidArgument, reader.stat, bad)

    def test_arrays_are_described_sliced_and_awaited(self):
        store = self.open(retry_for=120)
        guest = holdfast.attach(self.scratch, retry_for=120)
        self.assertIsNone(guest.wait_version("small", timeout=0.01))
        waits = [each.start(Call.wait_version("small", timeout=None)) for each in (store, guest)]
        arrays = {
            "small": numpy.arange(600_000, dtype="f4").reshape(6, 200, 500),
            "chunked": numpy.arange(1_200_000, dtype="i8").reshape(500, 200, 12).T,
        }
        versions = {key: store.put_array(key, array) for key, array in arrays.items()}
        self.assertEqual([wait.wait() for wait in waits], [versions["small"]] * 2)
        self.assertIsNone(store.wait_version("small", versions["small"], timeout=0.01))
        at = numpy.s_
        for reader in self.readers():
            for key, array in arrays.items():
                described = array.nbytes, versions[key], array.shape, array.dtype
                self.assertEqual(reader.stat(key), described)
                for index in at[:, 3, 4], at[1, 2, 3], at[::-2, 5:90], at[..., ::3], at[4:4], at[:]:
                    numpy.testing.assert_array_equal(reader.get_array(key, index), array[index])

    def test_parts_are_of_one_fresh_version_through_a_kill_and_a_pause(self):
        store = self.open(retry_for=300)
        guest = holdfast.attach(self.scratch, retry_for=300)
        rows = {f"member/{number}": 300 for number in range(5)} | {"chunked": 7100}
        acknowledged = dict.fromkeys(rows, 0)
        rounds = [0, 0, 0]
        is_over = threading.Event()

        def state(key, step):
            """Each has another shape than the last, and any element tells its step."""
            columns = 300 + step % 3
            return numpy.arange(step, step + rows[key] * columns, dtype="i4").reshape(-1, columns)

        def write(key):
            store.put_array(key, state(key, acknowledged[key] + 1))
            acknowledged[key] += 1

        def read(reader, key):
            least = acknowledged[key]
            part = reader.get_array(key, numpy.s_[::7, :40])
            self.assertGreaterEqual(part[0, 0], least)
            numpy.testing.assert_array_equal(part, state(key, part[0, 0])[::7, :40])
            if key != "chunked":
                start = numpy.frombuffer(reader.get_range(key, 0, 160_000).view, "i4")
                self.assertGreaterEqual(start[0], part[0, 0])
                numpy.testing.assert_array_equal(start, start[0] + numpy.arange(40_000))

        def repeat(worker, work, *arguments):
            while not is_over.is_set():
                for key in rows:
                    work(*arguments, key)
                rounds[worker] += 1

        def let_all_work():
            goal = [count + 3 for count in rounds]
            eventually(
                lambda: all(map(int.__ge__, rounds, goal)) or any(job.done() for job in jobs), 600
            )

        for key in rows:
            write(key)
        with ThreadPoolExecutor(3) as pool:
            works = (write,), (read, store), (read, guest)
            jobs = [pool.submit(repeat, worker, *work) for worker, work in enumerate(works)]
            try:
                for fault, rank in (signal.SIGKILL, 1), (signal.SIGSTOP, 2), (signal.SIGCONT, 2):
                    let_all_work()
                    self.signal(fault, rank)
                let_all_work()
            finally:
                is_over.set()
        for job in jobs:
            job.result()


class PartsOfCodedBlocks(Parts):
    size = 8
