"""Converting a batch in Python neither holds up other threads nor adds to the 2 s."""

import itertools
import threading
import time

import holdfast
from holdfast import Call
from jobs import JobTest

LIMIT = 1 << 17
EARLY, LATE = 5000, 300


class Slow:
    """The number 1, which takes as long to convert as a starved process does over a batch."""

    def __index__(self):
        time.sleep(0.35)
        return 1


def adds(prefix):
    amounts = [1] * (EARLY - 1) + [Slow()] + [1] * LATE
    return [Call.add(f"{prefix}{index}", amount) for index, amount in enumerate(amounts)]


def drain(queue):
    finished = []
    while results := queue.collect():
        finished += results
    return finished


class HugeBatches(JobTest):
    size = 1

    def queued(self, calls):
        queue = self.store.queue()
        tags = queue.submit(calls)
        finished = sorted(drain(queue), key=lambda pair: pair[0])
        self.assertEqual([tag for tag, _ in finished], list(tags))
        return [result for _, result in finished]

    def forms(self):
        store = self.open()
        return [store.batch, lambda calls: store.batch_async(calls).wait(), self.queued]

    def test_calls_that_are_not_converted_in_time_never_start(self):
        for prefix, run in zip("abc", self.forms()):
            results = run(adds(prefix))
            self.assertEqual(len(results), EARLY + LATE)
            self.assertEqual(results[:4096], [1] * 4096)
            for result in results[EARLY:]:
                self.assertIsInstance(result, holdfast.Unavailable)
            self.assertEqual(len(list(self.store.scan(prefix))), results.count(1))

    def test_a_conversion_counts_twice_against_the_calls(self):
        store = self.open()
        for form in (store.batch, lambda calls: store.batch_async(calls).wait(), self.queued):
            began = time.monotonic()
            self.assertEqual(form([Call.wait("never", timeout=2), Call.add("n", Slow())])[0], None)
            self.assertLess(time.monotonic() - began, 1.92)

    def test_a_conversion_does_not_shorten_a_wait(self):
        store = self.open()
        for form in (store.batch, lambda calls: store.batch_async(calls).wait(), self.queued):
            began = time.monotonic()
            self.assertEqual(form([Call.wait("never", timeout=1), Call.add("n", Slow())])[0], None)
            self.assertGreater(time.monotonic() - began, 0.995)

    def test_a_task_waits_for_its_last_call(self):
        store = self.open()
        gets = [Call.get("absent")] * EARLY
        task = store.batch_async(iter([*gets, Call.wait("go", timeout=None)]))
        self.assertRaises(holdfast.Timeout, task.wait, 0.05)
        self.assertFalse(task.done())
        store.put("go", b"now")
        *absent, item = task.wait()
        self.assertEqual((absent, item.value), ([None] * EARLY, b"now"))

    def test_time_in_a_generator_is_the_users_own(self):
        for prefix, run in zip("abc", self.forms()):
            self.assertEqual(run(call for call in adds(prefix)), [1] * (EARLY + LATE))

    def test_a_settle_is_never_skipped(self):
        for run in self.forms():
            self.assertIsInstance(run([*adds("a"), Call.settle(0)])[-1], holdfast.InvalidArgument)

    def test_skipped_calls_count_as_in_flight(self):
        queue = self.open().queue()
        queue.submit(adds("a") + [Call.get("b")] * (LIMIT - EARLY - LATE))
        with self.assertRaisesRegex(holdfast.InvalidArgument, "in flight"):
            queue.submit([Call.get("b")])
        self.assertEqual(len(drain(queue)), LIMIT)
        self.assertEqual(len(queue.submit([Call.get("b")])), 1)

    def test_too_much_is_refused_whole(self):
        for run in self.forms():
            with self.assertRaisesRegex(holdfast.InvalidArgument, str(LIMIT)):
                run([Call.add("n")] * (LIMIT + 1))
        self.assertIsNone(self.store.get("n"))

    def test_other_threads_run_during_a_conversion(self):
        forms = self.forms()
        events = []
        stop = threading.Event()

        def tick():
            while not stop.wait(0.001):
                events.append("tick")

        def mark(event):
            """Runs no bytecode, at which the interpreter would switch threads by itself."""
            return filter(None, map(events.append, [event]))

        thread = threading.Thread(target=tick)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(stop.set)
        # Packing these is slow, and the last key is refused before the library is called.
        puts = [Call.put("a", memoryview(bytes(1 << 21))[::2])] * 60
        for form, run in enumerate(forms):
            calls = itertools.chain(mark(form), puts, mark((form, "end")), [Call.get(None)])
            self.assertRaises(holdfast.InvalidArgument, run, calls)
            self.assertIn("tick", events[events.index(form) : events.index((form, "end"))])
