"""serve, run --respawn, guests, and the commands that operators use on a running job."""

import json
import os
import re
import signal
import subprocess
import sys
import threading
import unittest
from unittest import mock

import holdfast
from jobs import HOLDFAST, JobTest, Test, eventually, shell

STAY = "import holdfast, time; store = holdfast.open(); time.sleep(600)"
DIES_TWICE = """
import os, holdfast
with holdfast.open(retry_for=60) as store:
    if store.rank == 2:
        store.add("lives")
        if int(os.environ["HOLDFAST_RESTARTS"]) < 2:
            os.kill(os.getpid(), 9)
        store.put("go", b"")
    store.wait("go", timeout=60)
    print(f"lives {store.add('lives', 0)}")
"""


class Servers(JobTest):
    def serve(self, **variables):
        program = f"import os; os.execv('{HOLDFAST}', ['holdfast', 'serve'])"
        self.ranks = {
            rank: self.start_rank(rank, program, **variables) for rank in range(self.size)
        }

    def attach(self, **options):
        guest = holdfast.attach(self.scratch, timeout=60, **options)
        self.addCleanup(guest.close)
        return guest

    def test_a_guest_waits_for_the_job_and_learns_of_its_end(self):
        threading.Timer(1, self.serve).start()
        guest = self.attach()
        guest.put("key", b"value")
        shell(HOLDFAST, "serve", "--stop", "--dir", self.scratch)
        self.assertEqual([process.wait(60) for process in self.ranks.values()], [0] * self.size)
        self.assertRaises(holdfast.Closed, eventually, lambda: guest.get("key"))

    def test_a_guest_uses_the_rank_of_its_own_node(self):
        self.serve()

        def sockets(rank):
            return len(os.listdir(f"/proc/{self.ranks[rank].pid}/fd"))

        self.attach().put("key", b"value")
        before = sockets(4)
        for _ in range(30):
            with mock.patch.dict(os.environ, HOLDFAST_NODE="node4"):
                self.attach().get("key")
        self.assertGreaterEqual(sockets(4), before + 30)

    def test_one_that_is_signalled_hands_over_and_all_that_are_save_and_close(self):
        self.serve(SNAPSHOT_DIR=self.scratch / "saved")
        self.attach().put("key", b"value")
        self.signal(signal.SIGTERM, 0)
        self.assertEqual(self.ranks[0].wait(50), 0)
        self.assertEqual(self.status()["ranges"]["short_of_copies"], 0)
        self.signal(signal.SIGTERM, *range(1, self.size))
        self.assertEqual([process.wait(60) for process in self.ranks.values()], [0] * self.size)
        self.assertTrue((self.scratch / "saved/snapshot-000001/manifest").exists())


class Respawn(Test):
    def run_job(self, *command, **options):
        return shell(HOLDFAST, "run", "--respawn", "--", *command, **options)

    def test_a_killed_rank_rejoins(self):
        self.assertEqual(self.run_job(sys.executable, "-c", DIES_TWICE).count("lives 3"), 6)

    def test_a_program_that_always_fails_is_given_up(self):
        self.assertEqual(self.run_job("sh", "-c", "echo tried; exit 7", code=7).count("tried"), 24)


class Commands(JobTest):
    def test_drain_leaves_no_copy_short_and_fails_no_call(self):
        store = self.open({rank: STAY for rank in range(1, self.size)})
        keys = [f"key/{index}" for index in range(2000)]
        store.put_many([(key, bytes(1000)) for key in keys])
        self.assertIn("no ranks on a node node9", self.refusal("node9"))
        self.assertIn("names no node", self.refusal(""))
        self.assertIn("not a number of seconds", self.refusal("--timeout=nan"))
        self.assertIn("would leave 3 nodes", self.refusal("node[1-3]"))
        self.assertIn("add --force", self.refusal("node[1,4]"))
        command = [HOLDFAST, "drain", "node1", "node4", "--force", "--dir", self.scratch, "--json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as drain:
            while drain.poll() is None:
                store.put_many([(key, b"new") for key in keys[:20]])
                store.add("count")
            self.assertEqual(json.load(drain.stdout)["ranks"], [1, 4])
        self.signal(signal.SIGSTOP, 1, 4)
        self.assertEqual(self.status()["verdict"], "safe")
        self.assertTrue(all(isinstance(item, holdfast.Item) for item in store.get_many(keys)))
        self.signal(signal.SIGKILL, *self.ranks)

    def refusal(self, nodes):
        return shell(HOLDFAST, "drain", nodes, "--dir", self.scratch, code=1)

    def test_du_groups_by_the_next_slash(self):
        store = self.open()
        store.put_many([(f"task/{index:05}/result", b"12345") for index in range(20_000)])
        store.put_many([("member/7", bytes(100_000)), ("go", b""), ("odd\n/key", b"")])
        rows = {row["prefix"]: (row["keys"], row["bytes"]) for row in self.report("du")["prefixes"]}
        expected = {"task/": (20_000, 440_000), "member/": (1, 100_008), "odd\n/": (1, 8)}
        self.assertEqual(rows, {**expected, "": (1, 2)})
        table = shell(HOLDFAST, "du", "task/", "--top", 2, "--dir", self.scratch)
        self.assertRegex(table, r"19998 +439956 +\(19998 more prefixes\)\n +20000 +440000")

    def test_status_says_that_writes_are_refused(self):
        store = self.open(memory="8MiB")
        self.assertNotIn("FULL", shell(HOLDFAST, "status", "--dir", self.scratch))
        with subprocess.Popen(
            [HOLDFAST, "status", "--interval", "3", "--dir", self.scratch],
            stdout=subprocess.PIPE,
            text=True,
        ) as status:
            while status.poll() is None:
                store.put_many([(os.urandom(8).hex(), bytes(20_000)) for _ in range(20)])
            self.assertRegex(
                status.stdout.read(), r"\nFULL: \d ranks .* [1-9]\d* writes/s are refused"
            )

    def test_status_names_the_nodes_that_hold_a_call_up(self):
        self.size = 3
        self.open()
        self.signal(signal.SIGSTOP, 1, 2)
        self.addCleanup(self.signal, signal.SIGCONT, 1, 2)
        self.start_program("import holdfast; holdfast.attach(retry_for=60).put('key', b'')")
        slow = eventually(lambda: self.status()["slow_calls"]["oldest"])
        self.assertCountEqual(slow["nodes_not_answering"], ["node1", "node2"])
        self.assertIn("\nheld up", shell(HOLDFAST, "status", "--dir", self.scratch, code=2))

    def test_events_outlive_the_job(self):
        self.open()
        self.signal(signal.SIGKILL, 3)
        eventually(lambda: "node3" in shell(HOLDFAST, "events", "--dir", self.scratch))
        self.store.close()
        lines = shell(HOLDFAST, "events", "--dir", self.scratch).splitlines()
        stamp = r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z rank (\d) on node\1: "
        self.assertTrue(all(re.match(stamp, line) for line in lines), lines)
        self.assertIn("rank 0 on node0: 4 copies on 6 nodes", lines[0])
        self.assertRegex("\n".join(lines), "now dead: node node3")


if __name__ == "__main__":
    unittest.main()
