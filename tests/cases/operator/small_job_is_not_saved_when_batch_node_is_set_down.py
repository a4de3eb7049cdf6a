"""A job of three nodes is not saved when its batch node is set down, though its ranks outlive the SIGTERM."""

# Expected to fail in some runs: bug 271.
# Needs: slurm.
# With one of three nodes dead no range serves, so the save waits until Slurm kills it, though the two
# others hold all data. The control has four nodes.

from slurm import CONTROL, give_up, play, verdict

NODES = 4 if CONTROL else 3
RANK = """
import os, pathlib, signal, time, holdfast
told = []
signal.signal(signal.SIGTERM, lambda *_: told.append(1))
first = "SLURM_RESTART_COUNT" not in os.environ
with holdfast.open(retry_for=30) as store:
    if first and store.add("ready") == store.size: pathlib.Path("ready").touch()
    while first and not told: time.sleep(0.1)
    if store.rank == 1 and not told: print("FINDS", store.add("ready", 0), flush=True)
"""
output = play(
    f"""HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes={NODES} job.sbatch "$PYTHON" rank.py
    await test -e ready; sleep 3; scontrol update nodename=n0 state=down reason=dimm
    release_requeued; await job_has_ended; cat holdfast-1/launch.out holdfast-1/rank-*.out; ls holdfast-1/snapshots""",
    {"rank.py": RANK},
    ["KillWait=20"],
    timeout=100,
)
print(output)
if "FINDS" not in output:
    give_up("the job did not run again")
verdict(f"FINDS {NODES}" not in output and "the job ran again without its acknowledged writes")
