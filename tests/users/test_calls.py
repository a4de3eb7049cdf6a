"""Every call of the Python package, and its errors, in a healthy job."""

import importlib.util
import itertools
import os
import pickle
import sys
import threading
from array import array
from concurrent.futures import ThreadPoolExecutor

import holdfast
from holdfast import Call
from jobs import BUILD, JobTest, Test, run_job, shell

NUMPY = """
import holdfast, numpy
store = holdfast.attach()
grid = numpy.arange(12.0).reshape(3, 4)
for layout in (grid, numpy.asfortranarray(grid), grid[:, ::2], grid.astype([("Odd", "i4")])):
    store.put("grid", layout)
    copy = numpy.empty(layout.shape, layout.dtype)
    assert store.get_into("grid", copy).size == layout.nbytes and (copy == layout).all()
item = store.get("grid")
def through_queue(call):
    queue = store.queue()
    queue.submit([call])
    queue.collect()
store.put("grid", numpy.asfortranarray(grid))
for read in (
    lambda call: store.get_into(call.key, call.data),
    lambda call: store.batch([call]),
    lambda call: store.start(call).wait(),
    through_queue,
):
    wide = numpy.zeros((3, 8))
    for layout in (numpy.zeros((3, 4), order="F"), wide[::-1, ::2]):
        read(holdfast.Call.get_into("grid", layout))
        assert (layout == grid).all() and not wide[:, 1::2].any()
store.put("dry", numpy.ma.masked_less(grid, 0))
for masked in (numpy.ma.masked_less(grid, 1), numpy.ma.masked_all(6, "f8,f8")):
    for call in (store.put, store.get_into):
        try:
            raise AssertionError(call("dry", masked))
        except holdfast.InvalidArgument as error:
            assert "masked" in str(error)
store.put("short", b"abc")
pairs = numpy.full((2, 2), b"..", order="F")
assert store.get_into("short", pairs).size == 3 and store.get_into("none", pairs) is None
assert pairs.tobytes() == b"abc....."
assert numpy.shares_memory(numpy.frombuffer(item.view), numpy.frombuffer(item))
assert store.add("n", numpy.int64(2)) == 2
for bad in (numpy.array([{}]), numpy.array([1], "datetime64[D]")):
    try:
        store.put("k", bad)
    except holdfast.InvalidArgument as error:
        print(error)
"""


class Calls(JobTest):
    def test_values_are_bytes(self):
        store = self.open()
        self.assertEqual((store.rank, store.size, store.down_ranks()), (0, 6, []))
        self.assertIsNone(store.get("key"))
        for value in (b"", b"a\0b", bytearray(b"xy"), array("d", [1, 2]), memoryview(b"abcd")[::2]):
            version = store.put("key", value)
            item = store.get(b"key")
            self.assertTrue(item)
            self.assertIs(type(item.value), bytes)
            self.assertEqual(
                (item.value, item.view, item.version), (bytes(value),) * 2 + (version,)
            )
        view = store.get("key").view
        store.close()
        self.assertEqual(view, b"ac")

    def test_limits(self):
        store = self.open()
        largest = os.urandom(64 << 20)
        store.put("k" * 1024, largest)
        self.assertTrue(store.get("k" * 1024).value == largest)
        for words, call in [
            ("1024", lambda: store.get("")),
            ("1024", lambda: store.get("é" * 513)),
            ("1024", lambda: store.scan("k" * 1025)),
            ("64 MiB", lambda: store.put("k", largest + b".")),
            ("131072", lambda: store.get_many(itertools.repeat("k"))),
            ("131072", lambda: store.get_many_async(itertools.repeat("k"))),
            ("str or bytes, not int", lambda: store.get(7)),
            ("buffer, not str", lambda: store.put("k", "text")),
            ("version", lambda: store.put_if("k", b"", -1)),
            ("amount", lambda: store.add("k", 2**63)),
            ("amount", lambda: store.add("k", 1.5)),
            ("timeout", lambda: store.wait("k", timeout=-1)),
            ("timeout", lambda: store.wait("k", timeout=float("nan"))),
            ("read-only", lambda: store.get_into("k", b"....")),
            ("67108864 bytes", lambda: store.get_into("k" * 1024, bytearray(4))),
            ("ticket", lambda: store.settle(None)),
            ("every key", lambda: store.erase_prefix("")),
            ("NUL", lambda: store.snapshot("a\0b")),
            ("list of keys", lambda: store.get_many("key")),
        ]:
            with self.subTest(words), self.assertRaisesRegex(holdfast.InvalidArgument, words):
                call()

    def test_one_of_the_racing_writers_wins(self):
        store = self.open()

        def claim(_):
            try:
                return store.put_if("task", b"mine", 0)
            except holdfast.Conflict as conflict:
                return pickle.loads(pickle.dumps(conflict))

        with ThreadPoolExecutor(8) as pool:
            results = list(pool.map(claim, range(32)))
            counts = sorted(pool.map(store.add, ["count"] * 200))
        (version,) = [result for result in results if isinstance(result, int)]
        self.assertEqual({getattr(result, "version", version) for result in results}, {version})
        self.assertEqual(counts, list(range(1, 201)))
        self.assertRaises(holdfast.Conflict, store.erase_if, "task", version + 1)
        self.assertIs(store.erase_if("task", version), True)
        self.assertIs(store.erase("task"), False)
        self.assertGreater(store.put("task", b"again"), version)
        self.assertRaisesRegex(holdfast.InvalidArgument, "8 bytes", store.add, "task")

    def test_wait_lets_other_threads_run(self):
        store = self.open()
        version = store.put("go", b"old")
        self.assertEqual(store.wait("go").value, b"old")
        self.assertIsNone(store.wait("go", version, timeout=0))
        self.assertIsNone(store.wait("go", newer_than=version, timeout=0.05))
        threading.Timer(2.5, store.put, ["go", b"new"]).start()
        self.assertEqual(store.wait("go", version, timeout=None).value, b"new")

    def test_batches_give_a_result_for_each_key(self):
        store = self.open()
        first, bad, last = store.put_many([("a", b"1"), ("", b"2"), ("c", b"3")])
        self.assertIsInstance(bad, holdfast.InvalidArgument)
        c, absent, a = store.get_many(["c", "b", "a"])
        self.assertEqual((c.version, absent, a.version), (last, None, first))
        self.assertEqual(store.get_many([]), [])
        buffer = bytearray(b"...")
        loaded, conflict, count = store.batch(
            [Call.get_into("a", buffer), Call.put_if("c", b"", 0), Call.add("n", 4)]
        )
        self.assertEqual((loaded.size, buffer, conflict.version, count), (1, b"1..", last, 4))

    def test_a_generator_may_refill_one_buffer(self):
        store = self.open()

        def pairs(prefix):
            buffer = bytearray(1)
            for index, number in enumerate([1, 1, 2, 3]):
                buffer[0] = number
                yield f"{prefix}{index}", buffer

        store.put_many(pairs("a"))
        store.put_many_async(pairs("b")).wait()
        store.batch(Call.put_if(key, value, 0) for key, value in pairs("c"))
        queue = store.queue()
        self.assertEqual(len(queue.submit(Call.put(*pair) for pair in pairs("d"))), 4)
        while queue.collect():
            pass
        for prefix in "abcd":
            items = store.get_many(f"{prefix}{index}" for index in range(4))
            self.assertEqual(b"".join(item.value for item in items), b"\1\1\2\3", prefix)

    def test_non_blocking_forms(self):
        store = self.open()
        waiting = store.start(Call.wait("go", timeout=None))
        self.assertFalse(waiting.done())
        self.assertRaises(holdfast.Timeout, waiting.wait, 0.01)
        version = store.put_async("go", b"now").wait()
        self.assertEqual([waiting.wait().version, waiting.result().version], [version] * 2)
        self.assertRaises(holdfast.Conflict, store.start(Call.put_if("go", b"", 0)).wait)
        store.put_many_async({"a": b"1"}).wait()
        self.assertEqual(store.get_many_async(["a"]).wait()[0].value, b"1")
        self.assertIsNone(store.get_async("b").wait())

        queue = store.queue()
        tags = queue.submit(Call.add(f"n{i}", i) for i in range(300))
        finished = {}
        while results := queue.collect():
            finished.update(results)
        self.assertEqual([finished[tag] for tag in tags], list(range(300)))

    def test_scan_lists_each_key_once_while_others_change(self):
        store = self.open()
        keys = [f"task/{'x' * 500}{i}" for i in range(6000)] + ["task/\udcff"]
        for key, result in zip(keys, store.put_many((key, b"") for key in keys)):
            if not isinstance(result, int):
                store.put(key, b"")
        store.put("tasks", b"")
        seen = []
        for key in store.scan("task/"):
            seen.append(key)
            if len(seen) % 100 == 0:
                store.put(f"task/new{len(seen)}", b"")
        self.assertEqual(sorted(key for key in seen if "new" not in key), sorted(keys))
        self.assertEqual(len(seen), len(set(seen)))
        self.assertEqual(list(store.scan(b"task/\xff")), [b"task/\xff"])
        self.assertEqual(store.erase_prefix("task/x").wait(), 6000)
        self.assertEqual(list(store.scan("task/x")), [])

    def test_full_changes_nothing_and_erasing_makes_room(self):
        store = self.open(memory="16MiB")
        with self.assertRaisesRegex(holdfast.Full, "HOLDFAST_MEMORY"):
            for index in range(1000):
                store.put(f"block/{index}", bytes(1 << 20))
        self.assertIsNone(store.get(f"block/{index}"))
        self.assertEqual(store.erase_prefix("block/").wait(), index)
        store.put(f"block/{index}", bytes(1 << 20))

    def test_a_snapshot_loads_into_a_job_of_another_size(self):
        store = self.open()
        version = store.put("kept", b"value")
        saved = self.scratch / "saved"
        self.assertEqual(store.snapshot(saved).wait(), 1)
        self.assertRaisesRegex(holdfast.InvalidArgument, "saved", store.snapshot(saved).wait)
        script = "import holdfast; print(holdfast.open().get('kept'))"
        output = run_job(sys.executable, "-c", script, nodes=3, env={"HOLDFAST_RESTORE": saved})
        self.assertEqual(output.count(f"5 bytes, version {version}>"), 3)

    def test_numpy(self):
        self.open()
        python = sys.executable if importlib.util.find_spec("numpy") else "/usr/bin/python3"
        output = shell(python, "-c", NUMPY, env={"HOLDFAST_DIR": self.scratch})
        self.assertRegex(output, "(?s)Python objects.*dtype.*plain numbers")

    def test_every_call_of_a_closed_store_says_so(self):
        store = self.open()
        store.close()
        store.close()
        for call in (
            store.get,
            store.wait,
            store.add,
            store.scan,
            store.erase_prefix,
            store.snapshot,
            store.get_async,
        ):
            self.assertRaises(holdfast.Closed, call, "k")
        self.assertRaises(holdfast.Closed, store.get_many, ["k"])
        self.assertRaises(holdfast.Closed, store.down_ranks)
        self.assertEqual([process.wait(30) for process in self.ranks.values()], [0] * 5)


class Fortran(Test):
    def test_every_call(self):
        self.assertIn("all calls passed", run_job(BUILD / "bin/fortran_calls", self.scratch / "s"))

    def test_under_ofast_and_promoted_kinds(self):
        small_stack = "bash", "-c", 'ulimit -s 8192; exec "$@"', "-"
        output = run_job(*small_stack, BUILD / "bin/fortran_calls_promoted", self.scratch / "s")
        self.assertIn("all calls passed", output)
        self.assert_ring(run_job(BUILD / "bin/ring_promoted"))
        self.assertEqual(run_job(BUILD / "bin/ensemble_promoted").count("cycle 19"), 6)
