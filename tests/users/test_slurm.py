"""`holdfast launch` and its sbatch script under a real Slurm, whose nodes lose power and reboot."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
import textwrap
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from jobs import BUILD, LIBRARY, SOURCE, blocks, shell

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
# Each rank adds one to a count, once in each of its lives, and runs until the file "go" is there.
COUNTER = """
import os, pathlib, time, holdfast
with holdfast.open() as store:
    count = store.add("count")
    print(f"rank {store.rank} on {os.environ['SLURMD_NODENAME']} counts {count}", flush=True)
    pathlib.Path(f"count-{count}").touch()
    while not os.path.exists("go"):
        time.sleep(0.1)
"""
SUBMIT = 'sbatch --nodes=8 {} job.sbatch "$PYTHON" program.py; await test -e ready'
# A rebooted node then always aborts its srun. By default, Slurm may take it out of the job first.
STAYS_IN_JOB = ["ReturnToService=2", "KillWait=1"]
ABORTED = "Aborting, (io error and missing step|step missing and io error)"

FORTRAN = f"-I{BUILD}/fortran -lholdfast_fortran {' '.join(LIBRARY)}"
OVER_TCP = "export OMPI_MCA_btl=tcp,self OMPI_MCA_pml=ob1 OMPI_MCA_mpi_yield_when_idle=1\n"
# The manual's commands, cut down to this cluster.
SUBMIT_MODEL, RUN_ENSEMBLE = blocks("slurm.md", "sh")
SUBMIT_MODEL = SUBMIT_MODEL.replace("=66", "=5").replace("=8", "=2")
RUN_ENSEMBLE = OVER_TCP + re.sub(r"\$\(pkg-config.*\)", FORTRAN, RUN_ENSEMBLE)
RUN_ENSEMBLE = RUN_ENSEMBLE.replace("mpif90", "mpif90.openmpi").strip()
(GOES_ON,) = blocks("members.md", "python")
WAITS_FOR_LOST_MEMBER = f"""
import os, holdfast
member = 1
with holdfast.attach() as store:
    assert os.environ["HOLDFAST_MEMBER"] != str(member)
{textwrap.indent(GOES_ON, "    ")}
    print("GOES ON WITHOUT", member)
"""

FOLLOW_ENSEMBLE = f"""{RUN_ENSEMBLE.replace("./member", "--lost-after 5 ./member")}
starts() {{ (($(cat holdfast-1/member-*.out 2>/dev/null | grep -c starts) >= $1)); }}
is_safe() {{ holdfast status --dir holdfast-1 | grep -q ^SAFE; }}
await starts 3; sleep 3"""
# The default is flat, and the partition's has two leaves.
TWO_TOPOLOGIES = """
- {topology: plain, cluster_default: true, flat: true}
- topology: fabric
  tree:
    switches:
      - {switch: top, children: "left,right"}
      - {switch: left, nodes: "n[0-3]"}
      - {switch: right, nodes: "n[4-7]"}
"""


def slurm_is_from(release):
    """Whether the Slurm on the PATH is of that release or a later one."""
    return bool(shutil.which("slurmd")) and shell("slurmd", "-V").split()[1] >= release


# Each is the arguments of slurm_cluster.
SCENARIOS = {
    "lost_member": [
        """sbatch --nodes=2 --wrap 'exec holdfast launch --members 2 "$PYTHON" waits.py'"""
    ],
    "nodes": [
        f"""power_off n3; {SUBMIT.format("--ntasks=12")}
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
    "acceptance": [
        """HOLDFAST_RENDEZVOUS=10.7.0.10:9000 sbatch --nodes=8 acceptance.sbatch 1 2 --seconds 20 \
        --blocks 8MB --largest-block 1MB --burst-blocks 2 --ledger 50 --rate 10"""
    ],
    "failing_rank": [
        """echo c >input; sbatch --nodes=2 --ntasks-per-node=2 --input=input job.sbatch sh -c '
        test $HOLDFAST_RANK = 2 && exit 7
        printf "$1 "; sleep 3; echo "$(cat) $HOLDFAST_RANK"' - 'a  $b'"""
    ],
    "killed_task": [
        """sbatch --nodes=2 --ntasks-per-node=2 job.sbatch sh -c '
        sleep 3; test $HOLDFAST_RANK != 3 || kill -KILL $PPID'"""
    ],
    "spares": [
        """sbatch --nodes=8 job.sbatch --spares 2 --lost-after 5 "$PYTHON" counter.py
        await test -e count-6; reboot n1; await test -e count-7
        holdfast drain --dir holdfast-1 n4; await test -e count-8; touch go""",
        *STAYS_IN_JOB,
        "SlurmdTimeout=300",
    ],
    # It still has the file system, and Slurm keeps it in the job.
    "cut_off": [
        """sbatch --nodes=7 job.sbatch --spares 1 --lost-after 5 "$PYTHON" counter.py
        await test -e count-6; sleep 3; ip link set n2 down; await test -e count-7; touch go""",
        "SlurmdTimeout=300",
    ],
    # The node's processes die while it can still be reached, and Slurm never takes it out.
    "clean_reboot": [
        """sbatch --nodes=6 job.sbatch --lost-after 5 "$PYTHON" counter.py; await test -e count-6
        kill -KILL "${init[n2]}"; sleep 1; power_off n2 || true; sleep 2; power_on n2; touch go""",
        *STAYS_IN_JOB,
        "SlurmdTimeout=300",
    ],
    "batch_node_set_down": [
        """export HOLDFAST_SNAPSHOT_DIR=saved HOLDFAST_SNAPSHOT_EVERY=1
        sbatch --nodes=5 job.sbatch "$PYTHON" counter.py; await test -e count-5
        await test -e saved/snapshot-000003; scontrol update nodename=n0 state=down reason=test
        await eval 'is_requeued || grep -q "node n0 is lost" slurm-1.out'
        if is_requeued; then
          await eval 'squeue --noheader --format=%T | grep -q PENDING'  # It saves until then.
          echo "newest: $(ls -d saved/snapshot-?????? | tail -1)"
          release_requeued; await test -e count-10
        fi; touch go""",
        "KillWait=10",
    ],
    # The script runs on and has the file system, but can do nothing for the job.
    "batch_node_cut_off": [
        """sbatch --nodes=7 job.sbatch --spares 1 --lost-after 5 "$PYTHON" counter.py
        await test -e count-6; ip link set n0 down; await test -e count-7; touch go
        await grep -q 'rank 0 on n6' slurm-1.out; await test -e holdfast-1/launch-1-0/script-ended
        ls holdfast-1/snapshots; cat slurm-1.out; exit""",
        "SlurmdTimeout=300",
    ],
    "time_limit": [
        """sbatch --nodes=3 --time=1 job.sbatch --requeue "$PYTHON" counter.py
        release_requeued; await test -e count-6; touch go"""
    ],
    # The operator's shell has none of the job's settings.
    "saved_by_operator": [
        """HOLDFAST_SNAPSHOT_EVERY=3600 HOLDFAST_SNAPSHOT_KEEP=3 \\
        sbatch --nodes=3 job.sbatch "$PYTHON" counter.py; await test -e count-3
        for _ in 1 2 3 4; do holdfast snapshot --dir holdfast-1; done; echo holdfast-1/snapshots/*
        scontrol requeue 1; release_requeued; await test -e count-6; touch go"""
    ],
    "mistakes": [
        """sbatch --nodes=2 --wrap 'srun holdfast launch true'; await job_has_ended
        sbatch --nodes=2 job.sbatch ./absent; await job_has_ended
        sbatch --nodes=2 job.sbatch --spares 2 true"""
    ],
    "cancelled": [
        """sbatch --nodes=3 job.sbatch "$PYTHON" counter.py; await test -e count-3; sleep 2
        scancel 1; sleep 4"""
    ],
    "calm_ensemble": [RUN_ENSEMBLE.replace("60 1", "60 0")],
    "manual": ["touch go; " + SUBMIT_MODEL.replace("./model input", '"$PYTHON" counter.py')],
    # The reboot and the batch node take the two spares, so the drain ends in a requeue.
    "ensemble": [
        f"""{FOLLOW_ENSEMBLE}; reboot n3; await starts 4; await is_safe
        power_off n0; await starts 5; await is_safe
        holdfast drain --dir holdfast-1 n5; await grep -q requeueing holdfast-1/launch.out
        power_on n0; release_requeued; await job_has_ended; cat holdfast-1/*.out""",
        *STAYS_IN_JOB,
        "SlurmdTimeout=300",
    ],
    "mpi": [
        f"""export SLURM_MPI_TYPE=pmi2; {SUBMIT.format("--ntasks=12")}
        await grep -q 'rank 11' slurm-1.out; reboot n1""",
        *STAYS_IN_JOB,
    ],
}
if slurm_is_from("23.02"):
    # Root is exempt. A request for each node would use up the bucket.
    SCENARIOS["rate_limit"] = [
        """chmod 777 .; touch go; setpriv --reuid=65534 --regid=65534 --clear-groups \\
        sbatch --nodes=8 job.sbatch true; await job_has_ended
        grep -c 'rate limit exceeded' controller.log || true""",
        "SlurmctldParameters=rl_enable,rl_bucket_size=20,rl_refill_period=600",
    ]
if slurm_is_from("24.05"):
    SCENARIOS["step_manager_rebooted"] = [
        """sbatch --nodes=5 job.sbatch "$PYTHON" counter.py; await test -e count-5
        sleep 16; power_off n0; await test -e holdfast-1/snapshots/snapshot-000001; power_on n0
        release_requeued; await test -e count-10; touch go""",
        *STAYS_IN_JOB,
        "SlurmdTimeout=300",
        "SlurmctldParameters=enable_stepmgr",
    ]
    SCENARIOS["step_manager_off"] = [
        f"""{FOLLOW_ENSEMBLE}; power_off n0; await grep -q requeueing holdfast-1/launch.out
        power_on n0; release_requeued; await job_has_ended; cat holdfast-1/*.out""",
        *STAYS_IN_JOB,
        "SlurmdTimeout=300",
        "SlurmctldParameters=enable_stepmgr",
    ]
if slurm_is_from("25.05"):
    SCENARIOS["partition"] = [
        f"""echo '{TWO_TOPOLOGIES}' >topology.yaml; scontrol reconfigure
        await scontrol update partition=all topology=fabric
        touch go; sbatch --nodes=8 job.sbatch "$PYTHON" counter.py"""
    ]


def can_run():
    return shutil.which("slurmd") and subprocess.run([*PRIVATE, "true"]).returncode == 0


def play(arguments):
    with tempfile.TemporaryDirectory() as scratch:
        shutil.copytree(SOURCE / "examples/slurm", scratch, dirs_exist_ok=True)
        Path(scratch, "program.py").write_text(PROGRAM)
        Path(scratch, "counter.py").write_text(COUNTER)
        Path(scratch, "waits.py").write_text(WAITS_FOR_LOST_MEMBER)
        cluster = SOURCE / "tests/users/slurm_cluster"
        env = {"PYTHON": sys.executable, "PATH": f"{BUILD}/bin:{os.environ['PATH']}"}
        return shell(*PRIVATE, cluster, *arguments, cwd=scratch, env=env, timeout=300)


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
        self.assertEqual(output.count("found 10 blocks without [2, 3, 8]"), 7, output)
        self.assertIn("Restarts=0\nExitCode=0:0", output)

    def test_ranks_finish_and_the_job_ends_without_the_batch_node_and_a_standby(self):
        output = self.played["batch_node_off"].result()
        self.assertEqual(output.count("found 8 blocks without [0, 7]"), 6, output)

    def test_ranks_finish_and_the_job_ends_when_the_batch_node_reboots_and_stays_in_it(self):
        output = self.played["batch_node_rebooted"].result()
        self.assertEqual(output.count("found 8 blocks without [0, 2]"), 6, output)
        self.assertIn("Restarts=0", output)

    def test_the_acceptance_script_runs_every_fault_and_exits_with_its_verdict(self):
        output = self.played["acceptance"].result()
        self.assertEqual(len(re.findall(r"^Fault ", output, re.M)), 5, output)
        self.assertIn("pass  Every key is audited", output)
        self.assertEqual(len(re.findall(r"^P[123] .* kept ", output, re.M)), 3, output)
        # Stalls and suspensions depend on the machine.
        self.assertEqual("\nPASSED\n" in output, "ExitCode=0:0" in output, output)

    def test_a_failing_rank_ends_no_other_and_gives_the_job_its_exit_code(self):
        output = self.played["failing_rank"].result()
        self.assertCountEqual(re.findall(r"^a  \$b c (\d)$", output, re.M), "013", output)
        self.assertIn("ExitCode=7:0", output)

    def test_the_job_ends_though_a_task_was_killed_with_its_rank(self):
        self.assertIn("ExitCode=137:0", self.played["killed_task"].result())

    def test_spares_run_no_ranks_in_a_calm_job(self):
        output = self.played["manual"].result()
        self.assertCountEqual(re.findall(r"^rank \d on n(\d)", output, re.M), "001122", output)
        self.assertIn("ExitCode=0:0", output)

    def test_spares_take_over_from_a_rebooted_node_and_from_a_drained_one(self):
        output = self.played["spares"].result()
        self.assertIn("rank 1 on n6 counts 7", output)
        self.assertIn("rank 4 on n7 counts 8", output)
        self.assertIn("Restarts=0\nExitCode=0:0", output)

    def test_a_spare_takes_over_from_a_node_that_is_cut_off(self):
        output = self.played["cut_off"].result()
        self.assertIn("rank 2 on n6 counts 7", output)
        self.assertIn("Restarts=0\nExitCode=0:0", output)

    def test_the_job_ends_after_a_reboot_that_slurm_overlooks(self):
        output = self.played["clean_reboot"].result()
        self.assertIn("node n2 is lost with rank 2", output)
        self.assertIn("Restarts=0\nExitCode=0:0", output)

    def test_a_job_that_ends_with_its_batch_node_resumes_from_its_newest_snapshot(self):
        output = self.played["batch_node_set_down"].result()
        newest = re.search(r"^newest: (.*)", output, re.M)
        if newest is None and slurm_is_from("25.11"):  # It lets the job go on.
            self.assertIn("node n0 is lost with rank 0", output)
            self.assertIn("Restarts=0\nExitCode=0:0", output)
            return
        self.assertRegex(output, f'resuming from ".*/{newest[1]}"')
        self.assertIn("counts 10", output)
        self.assertIn("Restarts=1\nExitCode=0:0", output)

    def output_if_supported(self, scenario):
        if scenario not in self.played:
            self.skipTest("it needs a newer Slurm")
        return self.played[scenario].result()

    def test_a_start_stays_within_the_rate_limit(self):
        self.assertIn("\n0\nRestarts=0\nExitCode=0:0", self.output_if_supported("rate_limit"))

    def test_a_partition_with_its_own_topology_has_its_own_domains(self):
        self.assertIn("8 nodes in 2 domains", self.output_if_supported("partition"))

    def test_a_job_whose_step_manager_reboots_is_saved_and_resumes(self):
        output = self.output_if_supported("step_manager_rebooted")
        self.assertIn("counts 10", output)
        self.assertIn("Restarts=1\nExitCode=0:0", output)

    def test_an_ensemble_that_loses_its_step_manager_requeues_and_gives_the_same_bits(self):
        output = self.output_if_supported("step_manager_off")
        self.assertIn("the step manager is lost; requeueing", output)
        self.assert_calm_results(output)

    def test_a_supervisor_that_is_cut_off_makes_way_for_another(self):
        output = self.played["batch_node_cut_off"].result()
        self.assertIn("so another must supervise", output)
        self.assertIn("snapshot-000001", output)
        self.assertIn("rank 0 on n6 counts 7", output)

    def test_a_job_saves_before_its_time_limit_and_resumes(self):
        output = self.played["time_limit"].result()
        self.assertIn("saving the job before the time limit", output)
        self.assertIn("counts 6", output)
        self.assertIn("Restarts=1\nExitCode=0:0", output)

    def test_an_operator_saves_into_the_jobs_own_series_and_a_requeue_finds_it(self):
        output = self.played["saved_by_operator"].result()
        kept = " ".join(f"holdfast-1/snapshots/snapshot-00000{number}" for number in (2, 3, 4))
        self.assertIn(f"\n{kept}\n", output)
        self.assertRegex(output, "resuming from .*snapshot-000005")  # The requeue's own.
        self.assertIn("counts 6", output)

    def test_mistakes_end_the_job_and_are_named(self):
        output = self.played["mistakes"].result()
        for cause in ("not by srun", 'cannot run "./absent"', "--spares must be below"):
            self.assertIn(cause, output)
        self.assertNotIn("ExitCode=0:0", output)

    def test_a_cancelled_job_is_not_requeued(self):
        self.assertIn("Restarts=0", self.played["cancelled"].result())

    def assert_calm_results(self, output):
        def results(output):
            return sorted(set(re.findall(r"^member \d ends with \w+", output, re.M)))

        calm = self.played["calm_ensemble"].result()
        self.assertEqual(len({line.split()[-1] for line in results(calm)}), 3, calm)
        self.assertEqual(results(output), results(calm), output)
        resumed = output.split("resuming from")[1].split("ends with")[0]
        self.assertEqual(len(re.findall(r"starts after cycle [1-9]", resumed)), 3, output)
        self.assertIn("Restarts=1\nExitCode=0:0", output)

    def test_an_mpi_ensemble_gives_the_same_bits_through_every_fault(self):
        output = self.played["ensemble"].result()
        # The first loss takes whichever spare is ready by then.
        moves = dict(re.findall(r"restarting rank (\d) on (n\d)", output))
        self.assertIn(moves, [{"3": "n6", "0": "n7"}, {"3": "n7", "0": "n6"}], output)
        self.assertIn("no spare is left", output)
        self.assert_calm_results(output)

    def test_a_member_goes_on_without_one_that_is_given_up(self):
        output = self.played["lost_member"].result()
        self.assertIn("GOES ON WITHOUT 1", output)
        self.assertIn("the job fails, as member 1 kept failing", output)

    def test_mpi_ranks_share_one_step_and_so_show_what_a_reboot_does_to_it(self):
        output = self.played["mpi"].result()
        self.assertIn("rank 11 of 12 is task 11 at core.leaf3.n7", output)
        self.assertRegex(output, ABORTED)
        self.assertIn("ExitCode=137:0", output)
