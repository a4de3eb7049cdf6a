"""The sbatch script under a real Slurm, whose nodes lose power and reboot."""

import re
import shutil
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from jobs import SOURCE, shell

PRIVATE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
# Ranks store a block each, and read them all once the faults are over and the file "go" is there.
PROGRAM = """
import os, pathlib, sys, time, holdfast
with holdfast.open() as store:
    store.put(f"block/{store.rank}", b"x")
    place = os.environ["SLURM_TOPOLOGY_ADDR"]
    print(f"rank {store.rank} of {store.size} is task {os.environ['SLURM_PROCID']} at {place}")
    sys.stdout.flush()
    if store.add("ready") == store.size:
        pathlib.Path("ready").touch()
    while not os.path.exists("go"):
        time.sleep(0.1)
    found = f"found {len(list(store.scan('block/')))} blocks without {store.down_ranks()}"
    # More than the buffers between a task and its srun hold.
    sys.stdout.write(("." * 999 + "\\n") * int(os.environ.get("CHATTER_KB", 0)))
print(found)
"""
# Since 23.02, srun exits with 1 when its node has failed.
NEWER_SRUN = """#!/bin/bash
log=$(mktemp -p .)
{srun} "$@" 2>"$log"
code=$?
cat "$log" >&2
grep -q "Node failure" "$log" && exit 1
exit $code
"""
SUBMIT = 'sbatch --nodes=8 {} job.sbatch "$PYTHON" program.py; await test -e ready'
# A rebooted node then always aborts its srun. By default, Slurm may take it out of the job first.
STAYS_IN_JOB = ["ReturnToService=2", "KillWait=1"]
ABORTED = "Aborting, (io error and missing step|step missing and io error)"

# Each is the arguments of slurm_cluster.
SCENARIOS = {
    "nodes": [
        f"""PATH=$PWD/newer:$PATH; power_off n3; {SUBMIT.format("--ntasks=12")}
        power_off n6; reboot n1; await nodes_are down 'n[3,6]'; touch go""",
        *STAYS_IN_JOB,
    ],
    # The ranks run on for longer than a standby takes to look at them.
    "batch_node_off": [
        f"""export CHATTER_KB=12000; {SUBMIT.format("--array=0")}
        power_off n0; power_off n7; await nodes_are down 'n[0,7]'; sleep 8; touch go
        await job_has_ended; grep -h found holdfast-1/*.out"""
    ],
    # Slurm does not look for the script of a job that started a step in the last 20 s.
    "batch_node_rebooted": [
        f"""{SUBMIT.format("")}
        sleep 16; power_off n0; sleep 6; power_on n0; reboot n2; sleep 8; touch go
        await job_has_ended; grep -h found holdfast-1/*.out""",
        *STAYS_IN_JOB,
        "SlurmdTimeout=300",
    ],
    "failing_rank": [
        """echo c >input; sbatch --nodes=2 --ntasks-per-node=2 --input=input job.sbatch sh -c '
        test $HOLDFAST_RANK = 2 && exit 7
        printf "$1 "; sleep 3; echo "$(cat) $HOLDFAST_RANK"' - 'a  $b'"""
    ],
    "mpi": [
        f"""export SLURM_MPI_TYPE=pmi2; {SUBMIT.format("--ntasks=12")}
        await grep -q 'rank 11' slurm-1.out; reboot n1""",
        *STAYS_IN_JOB,
    ],
}


def can_run():
    return shutil.which("slurmd") and subprocess.run([*PRIVATE, "true"]).returncode == 0


def play(arguments):
    with tempfile.TemporaryDirectory() as scratch:
        shutil.copy(SOURCE / "examples/slurm/job.sbatch", scratch)
        Path(scratch, "program.py").write_text(PROGRAM)
        srun = Path(scratch, "newer/srun")
        srun.parent.mkdir()
        srun.write_text(NEWER_SRUN.format(srun=shutil.which("srun")))
        srun.chmod(0o755)
        cluster = SOURCE / "tests/users/slurm_cluster"
        env = {"PYTHON": sys.executable}
        return shell(*PRIVATE, cluster, *arguments, cwd=scratch, env=env, timeout=180)


@unittest.skipUnless(can_run(), "it needs root, and slurmd, slurmctld and slurm-client")
class Slurm(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        # They mostly wait for timeouts, so they run side by side.
        with ThreadPoolExecutor(len(SCENARIOS)) as pool:
            cls.played = {name: pool.submit(play, words) for name, words in SCENARIOS.items()}

    def test_nodes_that_are_dead_at_the_start_or_lose_power_or_reboot(self):
        output = self.played["nodes"].result()
        self.assertIn("Starting without n3.", output)
        self.assertIn("7 nodes in 4 domains", output)
        self.assertCountEqual(
            re.findall(r"^rank \d+ of .*", output, re.M),
            [
                f"rank {rank} of 10 is task {rank} at core.leaf{node // 2}.n{node}"
                for rank, node in enumerate([0, 0, 1, 1, 2, 2, 4, 5, 6, 7])
            ],
        )
        self.assertRegex(output, ABORTED)
        self.assertEqual(output.count("found 10 blocks without [2, 3, 8]"), 7, output)
        self.assertIn("Restarts=0\nExitCode=0:0", output)

    def test_ranks_finish_and_the_job_ends_without_the_batch_node_and_a_standby(self):
        output = self.played["batch_node_off"].result()
        self.assertEqual(output.count("found 8 blocks without [0, 7]"), 6, output)

    def test_ranks_finish_and_the_job_ends_when_the_batch_node_reboots_and_stays_in_it(self):
        output = self.played["batch_node_rebooted"].result()
        self.assertEqual(output.count("found 8 blocks without [0, 2]"), 6, output)
        self.assertIn("Restarts=0", output)

    def test_a_failing_rank_ends_no_other_and_gives_the_job_its_exit_code(self):
        output = self.played["failing_rank"].result()
        self.assertCountEqual(re.findall(r"^a  \$b c (\d)$", output, re.M), "013", output)
        self.assertIn("ExitCode=7:0", output)

    def test_mpi_ranks_share_one_step_and_so_show_what_a_reboot_does_to_it(self):
        output = self.played["mpi"].result()
        self.assertIn("rank 11 of 12 is task 11 at core.leaf3.n7", output)
        self.assertRegex(output, ABORTED)
        self.assertIn("ExitCode=137:0", output)
