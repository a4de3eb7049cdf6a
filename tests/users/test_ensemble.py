"""The barrier, the ledger and the ensemble examples, on ranks that die and pause."""

import signal
import sys
import threading
import time

import holdfast
from jobs import BUILD, SOURCE, JobTest, PageTest, blocks, eventually, run_job

MEETS = """
import holdfast
with holdfast.open(retry_for=60) as store:
    store.wait(f"go/{store.rank}", timeout=None)
    print(store.barrier("meet"))
"""
CLAIMS = """
import holdfast
with holdfast.open(retry_for=60) as store:
    task = next(store.ledger("work", 1, lease=600))
    print("claimed")
    store.wait("go", timeout=None)
    print(task.renew(), task.finish(b"first"))
"""


class Barrier(JobTest):
    def test_it_opens_without_the_dead_and_the_paused_and_all_get_one_list(self):
        self.size = 7
        store = self.open(dict.fromkeys(range(1, 6), MEETS), retry_for=60)
        store.put_many((f"go/{rank}", b"") for rank in (1, 2, 3))
        self.assertRaises(holdfast.Timeout, store.barrier, "meet", timeout=0.5)
        self.signal(signal.SIGKILL, 4)
        self.signal(signal.SIGSTOP, 5)
        self.assertEqual(store.barrier("meet"), [0, 1, 2, 3])
        store["go/5"] = b""
        self.signal(signal.SIGCONT, 5)
        for rank in 1, 2, 3, 5:
            self.assertEqual(self.ranks[rank].stdout.readline(), "[0, 1, 2, 3]\n")
        self.assertEqual(store.barrier("meet"), [0, 1, 2, 3])

    def test_it_opens_though_the_lowest_rank_has_arrived_and_given_up(self):
        store = self.open(dict.fromkeys(range(1, 6), MEETS), retry_for=60)
        self.assertRaises(holdfast.Timeout, store.barrier, "meet", timeout=0.1)
        store.put_many((f"go/{rank}", b"") for rank in range(1, 6))
        for process in self.ranks.values():
            self.assertEqual(process.stdout.readline(), "[0, 1, 2, 3, 4, 5]\n")


class Ledger(JobTest):
    def test_a_paused_owner_is_taken_over_and_only_one_finishes(self):
        store = self.open({1: CLAIMS}, retry_for=60)
        self.assertEqual(self.ranks[1].stdout.readline(), "claimed\n")
        self.signal(signal.SIGSTOP, 1)
        ledger = store.ledger("work", 1)
        self.assertEqual([task.finish(b"second" * 99) for task in ledger], [True])
        store["go"] = b""
        self.signal(signal.SIGCONT, 1)
        self.assertEqual(self.ranks[1].stdout.readline(), "False False\n")
        self.assertEqual(ledger.result(0), b"second" * 99)

    def test_a_lease_decides_when_to_take_over_but_not_who_finishes(self):
        store = self.open()
        slow, taken = next(store.ledger("work", 1, lease=2)), []
        other = threading.Thread(target=lambda: taken.append(next(store.ledger("work", 1))))
        other.start()
        for _ in range(15):
            time.sleep(0.2)
            self.assertTrue(slow.renew())
        other.join()
        self.assertEqual([slow.finish(b"slow"), slow.finish(), taken[0].finish()], [1, 0, 0])

    def test_threads_share_a_ledger_and_a_retired_one_stays_so(self):
        store, finished = self.open(retry_for=60), []
        ledger = store.ledger("work", 5000)
        kept = next(store.ledger("work", 5000, lease=0.1))

        def work(handle):
            finished.extend(task.index for task in handle if task.finish(b"%d" % task.index))

        handles = [ledger, ledger, store.ledger("work", 5000)]
        threads = [threading.Thread(target=work, args=(handle,)) for handle in handles]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        self.assertEqual(sorted(finished), list(range(5000)))
        self.assertEqual((ledger.progress(), ledger.result(4321)), (5000, b"4321"))
        ledger.retire()
        self.assertEqual(ledger.progress(), 5000)
        self.assertRaises(holdfast.Retired, ledger.result, 4321)
        self.assertEqual((kept.finish(), list(store.ledger("work", 5000))), (False, []))
        eventually(lambda: store.status()["data"]["keys"] < 10)

    def test_retiring_ends_the_work_of_those_who_hold_tasks(self):
        store = self.open()
        ledger = store.ledger("work", 40_000_000)
        first, second = next(ledger), next(ledger)
        self.assertTrue(first.finish())
        small = store.ledger("small", 1000)
        held = next(small)
        store.ledger("small", 1000).retire()
        self.assertEqual((held.renew(), held.finish(), list(small)), (False, False, []))
        self.assertTrue(second.finish())
        self.assertRaisesRegex(holdfast.InvalidArgument, "1000 tasks", store.ledger, "small", 5)
        self.assertRaisesRegex(holdfast.InvalidArgument, "lease", store.ledger, "new", 5, lease=0)
        self.assertRaisesRegex(holdfast.InvalidArgument, "no task", small.result, 1000)


class Examples(JobTest):
    def survives(self, *command):
        """Kills two ranks and pauses a third while they work, and restarts one."""
        calm = {line.split(": ")[1] for line in run_job(*command).splitlines() if "cycle" in line}
        self.assertEqual(len(calm), 20)
        self.size = 7
        program = f"import os; os.execv({str(command[0])!r}, {[*map(str, command)]!r})"
        ranks = [self.start_rank(rank, program) for rank in range(self.size)]
        self.assertIn("cycle 0", ranks[6].stdout.readline())
        ranks[1].send_signal(signal.SIGSTOP)
        for rank in 0, 3:
            ranks[rank].kill()
            ranks[rank].wait()
        ranks[0] = self.start_rank(0, program)
        self.assertIn("cycle 0", ranks[0].stdout.readline())
        ranks[1].send_signal(signal.SIGCONT)
        for rank in 0, 1, 2, 4, 5, 6:
            lines = ranks[rank].stdout.read().splitlines()
            self.assertEqual(ranks[rank].wait(), 0, lines)
            self.assertLessEqual({line.split(": ")[1] for line in lines}, calm)
            self.assertIn("cycle 19", lines[-1])

    def test_python(self):
        self.survives(sys.executable, SOURCE / "examples/python/ensemble.py")

    def test_fortran(self):
        self.survives(BUILD / "bin/ensemble_fortran")


class Page(PageTest):
    def test_ensembles(self):
        run_job(sys.executable, "-c", "\n".join(blocks("ensembles.md", "python")))

    def test_checkpoints(self):
        run_job(sys.executable, "-c", "\n".join(blocks("checkpoints.md", "python")))
