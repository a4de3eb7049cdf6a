"""Handles that are confined to a prefix, or read-only."""

import gc
import signal

import numpy

import holdfast
from holdfast import Call, InvalidArgument
from jobs import JobTest

LARGE = numpy.arange(1_100_000, dtype="f8")


def use_every_kind_of_call(store):
    """Returns all that it saw. Its names are the same through every handle."""
    seen = [store.get("k"), store.stat("large"), "k" in store, sorted(store.scan())]
    version = store.put_if("k", b"first", 0)
    store.put("k", b"second")
    seen += [store.wait("k", version).value, store.wait_version("k") > version, store.add("n", 2)]
    seen += [store.get_range("k", 1, 2).value, store.get_into("k", bytearray(9)).size]
    store.put_many({"many/1": b"1", "many/2": b"2", "gone/1": b"", "gone/2": b"", "x": b""})
    store.put_async("task", b"t").wait()
    queue = store.queue()
    queue.submit([Call.add("queued", 5)])
    seen += [queue.collect()[0][1], [item.value for item in store.get_many(["many/1", "task"])]]
    seen += [store.erase("x"), store.erase_if("task", store.stat("task").version)]
    seen += [store.erase_prefix("gone/").wait(), sorted(store.scan("many/"))]
    for key, array in ("small", LARGE[:9]), ("large", LARGE), ("erased", LARGE):
        store.put_array(key, array)
        seen += [store.get_array(key, 5), store.stat(key).shape, len(store[key])]
    del store["erased"]
    saved = store.checkpoints("model")
    seen.append(saved.resume_alone())
    saved.put(3, 0, LARGE[:4])
    seen += [saved.latest(), list(saved.get(3, 0))]
    ledger = store.ledger("tasks", 3)
    seen += [sorted(task.index for task in ledger if task.finish(b"r")), ledger.result(1)]
    log = store.log("out")
    seen += [log.append(b"a"), log.append(b"b"), log.trim(1), *log.read(1), *ledger.results()]
    return [*seen, sorted(store.scan())]


class Confined(JobTest):
    size = 1

    def all_keys(self):
        """With the library's own, which scans leave out."""
        self.saves = getattr(self, "saves", 0) + 1
        return self.store.snapshot(self.scratch / f"saved{self.saves}").wait()

    def test_components_with_the_same_names_do_not_meet(self):
        self.size = 6
        store = self.open(retry_for=120)
        guest = holdfast.attach(self.scratch, retry_for=120).confined("b/").confined(b"c/")
        gc.collect()
        first = use_every_kind_of_call(store.confined("a/"))
        self.signal(signal.SIGKILL, 1)
        self.assertEqual(use_every_kind_of_call(guest), first)
        self.assertEqual(
            sorted(store.scan()), [prefix + key for prefix in ("a/", "b/c/") for key in first[-1]]
        )
        self.assertEqual(store.checkpoints("b/c/model").latest(), 3)
        self.all_keys()
        saved = holdfast.open_snapshot(self.scratch / "saved1").confined("b/c/")
        self.assertEqual((sorted(saved.scan()), saved["k"]), (first[-1], b"second"))
        self.assertEqual(saved.get_many(["k"])[0].value, b"second")
        for prefix in "a/", "b/c/":
            store.erase_prefix(prefix).wait()
        self.assertEqual(self.all_keys(), 0)
        self.assertEqual(use_every_kind_of_call(store), first)

    def test_a_barrier_is_under_the_prefix(self):
        store = self.open(retry_for=120)
        self.assertEqual(store.confined("a/").barrier("meet"), [0])
        self.assertGreater(self.all_keys(), 0)
        store.erase_prefix("a/").wait()
        self.assertEqual(self.all_keys(), 0)

    def test_a_read_only_handle_reads_all_and_writes_nothing(self):
        store = self.open(retry_for=120)
        use_every_kind_of_call(store)
        store.ledger("open", 5)
        before = store.put("clock", b"")
        for owner in store, holdfast.attach(self.scratch, retry_for=120):
            reader = owner.confined(read_only=True).confined(read_only=False)
            saved, ledger = reader.checkpoints("model"), reader.ledger("open", 5)
            writes = [
                (reader.put, "k", b""),
                (reader.put_if, "new", b"", 0),
                (reader.add, "n"),
                (reader.erase, "k"),
                (reader.erase_if, "k", reader.stat("k").version),
                (reader.settle, 1 << 4),
                (reader.erase_prefix, "many/"),
                (reader.put_async("k", b"").wait,),
                (reader.put_array, "small", LARGE[:2]),
                (reader.put_array, "large", LARGE),
                (reader.erase_array, "large"),
                (reader.ledger, "new", 3),
                (saved.resume_alone,),
                (saved.resume, 7),
                (saved.put, 4, 0, LARGE[:2]),
                (next, ledger),
                (ledger.retire,),
                (reader.log("out").append, b""),
                (reader.log("out").trim, 2),
                *([(reader.barrier, "meet"), (saved.resume_all,)] if owner is store else []),
            ]
            for write in writes:
                self.assertRaisesRegex(InvalidArgument, "read-only", *write)
            queue = reader.queue()
            calls = [Call.put("k", b""), Call.get("k")]
            queue.submit(calls)
            queued = dict(queue.collect() + queue.collect())
            for refused, item in reader.batch(calls), (queued[0], queued[1]):
                self.assertIsInstance(refused, InvalidArgument)
                self.assertEqual(item.value, b"second")
            self.assertEqual(reader.wait("k").value, b"second")
            self.assertEqual(reader.get_array("large", -1), LARGE[-1])
            self.assertEqual((saved.latest(), saved.get(3, 0, 2)), (3, 2))
            done = reader.ledger("tasks", 3)
            self.assertEqual((done.progress(), done.result(0), done.failed()), (3, b"r", []))
            self.assertEqual(next(reader.log("out").follow(1)), (1, b"b"))
            self.assertEqual(list(done.results(2)), [(2, b"r")])
            self.assertEqual(sorted(reader.scan()), sorted(store.scan()))
        # With one rank, every write takes the next version of the same log.
        self.assertEqual(store.put("clock", b""), before + 1)

    def test_ending_a_handle_ends_nothing_else(self):
        store = self.open(retry_for=120)
        other = store.confined("a/")
        for end in holdfast.Store.close, holdfast.Store.leave, holdfast.Store.leave_after_error:
            handle = store.confined("a/")
            end(handle)
            self.assertRaises(holdfast.Closed, handle.get, "n")
            handle.close()
            other.add("n")
        with self.assertRaises(KeyError), store.confined("a/") as handle:
            handle["absent"]
        self.assertEqual(store.add("a/n"), 4)
        store.close()
        self.assertRaises(holdfast.Closed, other.get, "n")

    def test_bad_names_are_refused_as_without_a_prefix(self):
        store = self.open(retry_for=120)
        store["a/"] = b"outside"
        handle = store.confined("a/")
        handle["k" * 1022] = b""
        del handle["k" * 1022]
        refused = [
            ("NUL", store.confined, "a\0"),
            ("under 900", handle.confined, "p" * 898),
            ("str or bytes", store.confined, None),
            ("empty", handle.put, "", b""),
            ("empty", handle.erase_array, ""),
            ("empty", handle.stat, ""),
            ("empty", handle.erase_prefix, ""),
            ("1 to 900", handle.put_array, "", [1]),
            ("1 to 900", handle.ledger, "n" * 899, 1),
            ("handle's prefix", handle.get, "k" * 1023),
            ("too long", handle.scan, "k" * 1023),
            ("confined", handle.snapshot, self.scratch / "saved"),
        ]
        for call in refused:
            self.assertRaisesRegex(InvalidArgument, *call)
        self.assertEqual((list(handle.scan()), store["a/"]), ([], b"outside"))
