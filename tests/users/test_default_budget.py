"""The default memory budget keeps within its limits, and `open` says what uneven nodes cost."""

import re

import holdfast
from jobs import HOLDFAST, JobTest, eventually, shell

MIB = 1 << 20
STAYS = "import holdfast, time; store = holdfast.open(); print(); time.sleep(120)"


class UnderSlurmsLimit(JobTest):
    def start_on(self, rank, node):
        slurm = f"import os; os.environ.update(SLURM_MEM_PER_NODE='512', SLURMD_NODENAME='{node}')"
        return self.start_rank(rank, f"{slurm}\n{STAYS}", NODE=node)

    def start_job(self, nodes):
        self.size = len(nodes)
        self.ranks = [self.start_on(rank, node) for rank, node in enumerate(nodes)]
        for rank in self.ranks:
            self.assertEqual(rank.stdout.readline(), "\n")

    def test_a_nodes_ranks_share_it_also_after_a_restart(self):
        self.start_job("aabbcc")
        self.assertEqual(self.status()["memory"]["budget_bytes"], 3 * 128 * MIB)
        self.ranks[1].kill()
        self.ranks[1].wait()
        self.start_on(1, "a").stdout.readline()
        eventually(lambda: self.status()["memory"]["budget_bytes"] == 3 * 128 * MIB)

    def test_open_says_how_much_a_job_with_one_wide_node_stores(self):
        self.start_job("aaaaaabcdef")
        events = eventually(lambda: shell(HOLDFAST, "events", "--dir", self.scratch))
        self.assertRegex(events, 'node "a" fills first')
        said = float(re.search(r"stores about (\S+) MiB", events)[1]) * MIB
        stored = 0
        with holdfast.attach(self.scratch, retry_for=60) as guest, self.assertRaises(holdfast.Full):
            while stored < 2 * said:
                guest.put(f"cell/{stored}", bytes(10_000))
                stored += 10_000
        self.assertAlmostEqual(stored / said, 1, delta=0.1)
