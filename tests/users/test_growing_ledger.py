"""A ledger that grows, on real processes."""

import collections
import signal
import sys

import holdfast
from jobs import JobTest, eventually, run_job

# Children name the run that made them, and its result lists them. So a loser's child would show.
WORKER = """
import holdfast, os, time
store = holdfast.{}(retry_for=60)
ledger = store.growing_ledger("tree", 1, lease=0.3, max_crashes=100)
ledger.seal()
for task in ledger:
    depth = task.payload.count(b"/")
    run = os.urandom(4).hex().encode()
    more = [b"%s/%d%s" % (task.payload, i, run) for i in range([40, 3, 2, 1, 1, 1, 1, 0][depth])]
    time.sleep(0.005)
    task.finish(b" ".join(more), more=more)
print("ended at", ledger.progress())
store.close()
"""
TASKS = 1 + 40 + 120 + 5 * 240


class Growing(JobTest):
    def assert_whole(self, ledger):
        results = dict(ledger.results())
        named = [b""] + [child for result in results.values() for child in result.split()]
        self.assertEqual(len(results), TASKS)
        self.assertEqual(collections.Counter(map(ledger.payload, results)), dict.fromkeys(named, 1))

    def test_the_tree_is_whole_after_kills_and_pauses_and_from_a_snapshot(self):
        store = self.open(retry_for=60)
        ledger = store.growing_ledger("tree", 1)
        workers = [self.start_program(WORKER.format("attach")) for _ in range(8)]
        steps = [worker.kill for worker in workers[:3]] + [self.ranks[2].kill]
        steps += [lambda: workers[3].send_signal(signal.SIGSTOP)]
        steps += [lambda: store.snapshot(self.scratch / "saved").wait()]
        steps += [lambda: workers[3].send_signal(signal.SIGCONT)]
        for number, step in enumerate(steps, 1):
            eventually(lambda least=number * 120: ledger.progress() >= least)
            step()
        for worker in workers[3:]:
            self.assertEqual(worker.communicate(timeout=60)[0], f"ended at {TASKS}\n")
        self.assert_whole(ledger)

        with holdfast.open_snapshot(self.scratch / "saved") as saved:
            self.assertGreaterEqual(saved.growing_ledger("tree", 1).progress(), 6 * 120)
        resumed = {
            "HOLDFAST_RESTORE": self.scratch / "saved",
            "HOLDFAST_SNAPSHOT_DIR": self.scratch / "series",
        }
        output = run_job(sys.executable, "-c", WORKER.format("open"), nodes=4, env=resumed)
        self.assertEqual(output.count(f"ended at {TASKS}"), 4, output)
        with holdfast.open_snapshot(self.scratch / "series") as saved:
            self.assert_whole(saved.growing_ledger("tree", 1))

    def test_bad_input_is_refused_and_loses_nothing(self):
        ledger = self.open(retry_for=60).growing_ledger("l")
        large = bytes(range(256)) * 8192
        self.assertEqual(ledger.add(large), 0)
        ledger.seal()
        self.assertRaisesRegex(holdfast.InvalidArgument, "is sealed", ledger.add, b"late")
        task = next(ledger)
        for more, cause in (
            (b"abc", "list of payloads"),
            (iter([b""]), "must be a list"),
            ([bytes(65 << 20)], "at most 64 MiB"),
            ([b""] * (2**20 + 1), "at most 1048576 tasks"),
        ):
            self.assertRaisesRegex(holdfast.InvalidArgument, cause, task.finish, b"", more)
        self.assertEqual(task.payload, large)
        self.assertTrue(task.finish(more=[b"", large]))
        payloads = [child.payload for child in ledger if child.finish()]
        self.assertEqual(sorted(payloads), [b"", large])
        self.assertIsNone(ledger.payload(2**62))
        ledger.retire()
        self.assertRaises(holdfast.Retired, ledger.add, b"")
        self.assertEqual(ledger.progress(), 3)
