"""Setting the batch node down ends the job, and ranks that die of SIGTERM lose their writes."""

# Expected to fail in some runs: bug 271.
# Needs: slurm.
# Slurm 22.05 and 24.11 always do so, and 26.05 never. The control sets another node down.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
first = "SLURM_RESTART_COUNT" not in os.environ
with holdfast.open(retry_for=30) as store:
    if first and store.add("ready") == store.size: pathlib.Path("ready").touch()
    while first and not os.path.exists("go"): time.sleep(0.1)
    if store.rank == 1: print("FINDS", store.add("ready", 0), flush=True)
"""
output = play(
    f"""HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=6 job.sbatch "$PYTHON" rank.py
    await test -e ready; sleep 3; scontrol update nodename=n{3 if CONTROL else 0} state=down reason=dimm
    sleep 3; touch go; await eval 'is_requeued || grep -qs FINDS holdfast-1/rank-1.out'
    if is_requeued; then release_requeued; fi; await job_has_ended; cat holdfast-1*/rank-1.out""",
    {"rank.py": RANK},
    ["KillWait=2"],
    timeout=90,
)
print(output)
if "FINDS" not in output:
    give_up("the job neither went on nor ran again")
verdict("FINDS 6" not in output and "the job ran again without its acknowledged writes")
