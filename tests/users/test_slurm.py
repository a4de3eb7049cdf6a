"""The sbatch script under a real Slurm, which loses a node."""

import shutil
import subprocess
import sys
import unittest

from jobs import SOURCE, Test, shell

PRIVATE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
PROGRAM = """
import os, subprocess, time, holdfast
with holdfast.open(node=os.environ["SLURMD_NODENAME"]) as store:
    store.put(f"block/{store.rank}", b"x")
    if store.add("ready") == store.size:
        store.put("all ready", b"")
    store.wait("all ready", timeout=60)
    if store.rank == 4:
        os.kill(os.getpid(), 9)
    while not store.down_ranks():
        time.sleep(0.05)
    if store.rank == 0:
        subprocess.run("scontrol update nodename=n4 state=down reason=test".split(), check=True)
    time.sleep(3)
    print("found", len(list(store.scan("block/"))), "blocks without", store.down_ranks())
"""


def can_run():
    return shutil.which("slurmd") and subprocess.run([*PRIVATE, "true"]).returncode == 0


@unittest.skipUnless(can_run(), "it needs root, and slurmd, slurmctld and slurm-client")
class Slurm(Test):
    def test_the_job_outlives_a_node(self):
        cluster, script = SOURCE / "tests/users/slurm_cluster", SOURCE / "examples/slurm/job.sbatch"
        output = shell(*PRIVATE, cluster, script, sys.executable, "-c", PROGRAM, cwd=self.scratch)
        self.assertIn("6 nodes in 3 domains", output)
        self.assertEqual(output.count("found 6 blocks without [4]"), 5, output)
