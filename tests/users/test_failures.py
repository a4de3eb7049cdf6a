"""What a program sees when ranks fail, are interrupted, or end badly."""

import os
import re
import signal
import sys
import time

import holdfast
from jobs import HOLDFAST, SERVE, JobTest, eventually, free_port, run_job, shell

KEYS = [f"key/{i}" for i in range(200)]


def status(directory):
    return shell(HOLDFAST, "status", "--interval", 0.1, "--dir", directory, code=None)


class Faults(JobTest):
    def test_a_dead_rank_is_named_and_can_rejoin(self):
        store = self.open()
        store.put_many(dict.fromkeys(KEYS, b"kept"))
        waiting = store.batch_async(holdfast.Call.wait(f"go/{k}", timeout=60) for k in KEYS)
        self.signal(signal.SIGKILL, 2, 4)
        eventually(lambda: store.down_ranks() == [2, 4])
        for key in KEYS:
            self.assertEqual(eventually(lambda key=key: store.get(key)).value, b"kept")
            eventually(lambda key=key: store.put(f"go/{key}", b"now"))
        self.assertEqual({item.value for item in waiting.wait()}, {b"now"})
        again = self.start_rank(2, "import holdfast; print(holdfast.open().get('key/0').value)")
        self.assertEqual(again.stdout.readline(), "b'kept'\n")
        eventually(lambda: store.down_ranks() == [4])

    def test_an_outage_gives_errors_and_settle_tells_the_truth(self):
        store = self.open()
        store.put_many(dict.fromkeys(KEYS, b"old"))
        self.signal(signal.SIGSTOP, *self.ranks)
        self.assertRaises(holdfast.Unavailable, store.get, "key/0")
        scan = store.scan("key/")
        seen = []
        self.assertRaises(holdfast.Unavailable, seen.extend, scan)
        errors = store.batch(holdfast.Call.add(f"n/{key}", 5) for key in KEYS)
        self.assertIn(holdfast.Unknown, map(type, errors))
        self.signal(signal.SIGCONT, *self.ranks)

        for key, error in zip(KEYS, errors):
            count = None
            if isinstance(error, holdfast.Unknown):
                (count,) = eventually(lambda error=error: [store.settle(error.ticket)])
            else:
                self.assertIsInstance(error, holdfast.Unavailable)
            (item,) = eventually(lambda key=key: [store.get(f"n/{key}")])
            self.assertEqual(count, item and int.from_bytes(item.value, "little"))
        eventually(lambda: seen.extend(scan) or True)
        self.assertEqual(sorted(seen), sorted(KEYS))

    def test_a_forked_child_gets_an_error_and_harms_nothing(self):
        store = self.open()
        child = os.fork()
        if child == 0:
            try:
                for call in (store.get, store.wait, store.get_async, store.erase_prefix):
                    self.assertRaisesRegex(holdfast.Closed, "fork", call, "k")
                store.close()
                os._exit(0)
            finally:
                os._exit(1)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        store.put("k", b"")
        self.assertEqual(store.down_ranks(), [])


class Rendezvous(JobTest):
    """Each rank has a directory of its own, as on hosts that share no file system."""

    def start(self, rank, host):
        program = (
            "import holdfast, jobs\nstore = holdfast.open()\n"
            "print(jobs.eventually(lambda: store.add('starts', 1)))\n"
            "store.wait('end', timeout=None)"
        )
        place = {"RENDEZVOUS": f"127.0.0.1:{self.port}", "SECRET": f"secret of {self.scratch}"}
        return self.start_rank(rank, program, DIR=self.scratch / host, TIMEOUT=60, **place)

    def test_every_rank_can_be_restarted_in_turn(self):
        self.port = free_port()
        ranks = [self.start(rank, f"host{rank}") for rank in range(self.size)]
        starts = max(int(process.stdout.readline()) for process in ranks)
        # Rank 0 while its host's record is old, and then another on a host that is new to the job.
        for rank, host in [*((rank, f"host{rank}") for rank in (1, 2, 3, 4, 5, 0)), (3, "new")]:
            ranks[rank].kill()
            ranks[rank].wait()
            ranks[rank] = self.start(rank, host)
            before, starts = starts, int(ranks[rank].stdout.readline())
            self.assertGreater(starts, before)
            eventually(lambda host=host: "SAFE" in status(self.scratch / host))


class Endings(JobTest):
    def interrupt(self, process):
        self.assertEqual(process.stdout.readline(), "blocking\n")
        time.sleep(0.3)
        process.send_signal(signal.SIGINT)
        self.assertIn("KeyboardInterrupt", process.communicate(timeout=30)[0])

    def test_ctrl_c_ends_open(self):
        for rank in (0, 1):
            script = "import holdfast; print('blocking'); holdfast.open()"
            self.interrupt(self.start_rank(rank, script))

    def test_ctrl_c_ends_wait_close_and_a_task(self):
        start = "import holdfast\nwith holdfast.open() as s:\n print('blocking')\n "
        self.open(
            {
                1: start + "s.wait('never', timeout=None)",
                2: start + "s.close()",
                3: start + "s.start(holdfast.Call.wait('never', 0, None)).wait()",
            }
        )
        for rank in (1, 2, 3):
            self.interrupt(self.ranks[rank])

    def test_an_exception_does_not_wait_for_the_other_ranks(self):
        store = self.open(
            {
                1: "import holdfast\nwith holdfast.open(): 1 / 0",
                2: "import holdfast\nstore = holdfast.open(); 1 / 0",
            }
        )
        for rank in (1, 2):
            self.assertIn("ZeroDivisionError", self.ranks[rank].communicate(timeout=30)[0])
        eventually(lambda: store.down_ranks() == [1, 2])

    def test_ranks_that_end_early_keep_serving(self):
        daemon = "threading.Thread(target=s.wait, args=('x', 0, None), daemon=True).start()"
        store = self.open(
            {
                1: "import holdfast; holdfast.open()",
                2: "import holdfast, sys\nwith holdfast.open(): sys.exit()",
                3: f"import holdfast, threading; s = holdfast.open(); {daemon}",
            }
        )
        time.sleep(1)
        store.put("k", b"")
        self.assertEqual([process.poll() for process in self.ranks.values()], [None] * 5)
        store.close()
        self.assertEqual([process.wait(30) for process in self.ranks.values()], [0] * 5)

    def test_open_names_the_rank_that_never_came(self):
        with self.assertRaisesRegex(holdfast.Error, r"rank\D*1"):
            holdfast.open(self.scratch, rank=0, size=2, address="127.0.0.1", timeout=0.5)

    def test_run_ends_a_start_that_has_lost_a_rank(self):
        for rank, ending, how, code in (
            (3, "exit(7)", "exited with code 7", 7),
            (0, "os.kill(os.getpid(), 9)", "died of signal 9", 1),
            (0, "exit(0)", "exited with code 0", 1),
        ):
            program = (
                f"import holdfast, os, time\nrank = int(os.environ['HOLDFAST_RANK'])\n"
                f"if rank == {rank}: {ending}\nif rank == 4: time.sleep(3)\nholdfast.open()"
            )
            output = run_job(
                sys.executable, "-c", program, code=code, env={"HOLDFAST_DIR": self.scratch}
            )
            self.assertEqual(len(re.findall(f"rank {rank} {how}.*? before it", output)), 5, output)
        run_job(sys.executable, "-c", SERVE, env={"HOLDFAST_DIR": self.scratch})

    def test_a_start_that_is_held_up_says_why_before_it_fails(self):
        process = self.start_rank(1, LOG="stderr", TIMEOUT=60)
        self.assertIn("still waiting to start: rank 0 never arrived", process.stdout.readline())
