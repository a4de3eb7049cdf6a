"""A job whose ranks run under a wrapper that passes SIGTERM on is not saved when its batch node is set down."""

# Needs: slurm.
# The wrapper is the usual `prog & trap 'kill $!' TERM; wait`. It has a handler, so `launch` signals it at once, and
# the rank dies though its own SIGTERM is held back. In the control the wrapper has no trap.

from set_down import ends_job_with
from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
first = "SLURM_RESTART_COUNT" not in os.environ
with holdfast.open(retry_for=30) as store:
    if first and store.add("ready") == store.size: pathlib.Path("ready").touch()
    while first and not os.path.exists("go"): time.sleep(0.1)
    if store.rank == 1: print("FINDS", store.add("ready", 0), flush=True)
"""
TRAP = "" if CONTROL else "trap 'kill $child' TERM"
# If Slurm ends the job, only what its next run finds counts.
FOUND = "false" if ends_job_with("n0") else "grep -qs FINDS holdfast-1/rank-1.out"
output = play(
    f"""HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=6 job.sbatch bash wrapper.sh
    await test -e ready; sleep 3; scontrol update nodename=n0 state=down reason=dimm
    sleep 3; touch go; await eval 'is_requeued || {FOUND}'
    if is_requeued; then release_requeued; fi; await job_has_ended; cat holdfast-1/launch.out""",
    {
        "rank.py": RANK,
        "wrapper.sh": f'"$PYTHON" rank.py & child=$!\n{TRAP}\nwait $child; wait $child\n',
    },
    timeout=90,
)
print(output)
if "FINDS" not in output:
    give_up("the job neither went on nor ran again")
verdict("FINDS 6" not in output and "the job ran again without its acknowledged writes")
