"""An ensemble is not saved when its batch node is set down, if that node's rank has moved to a spare."""

# Needs: slurm.
# No rank is killed with the node, so every `serve` closes at Slurm's SIGTERM, and the store has ended
# before the save. The control does not drain the node first.

from slurm import CONTROL, give_up, play, verdict

MEMBER = """
import holdfast, os, pathlib, time
with holdfast.attach(retry_for=30) as store:
    if int(os.environ.get("SLURM_RESTART_COUNT", 0)):
        print("FINDS", (item := store.get("state")) and item.value, flush=True)
    else:
        pathlib.Path("ready").touch(), time.sleep(100)
"""
FILL = """
import holdfast
with holdfast.attach(retry_for=30) as store:
    for index in range(300): store.put(f"block/{index}", bytes(1 << 20))
"""
output = play(
    f"""sbatch --nodes=7 job.sbatch --members 2 --spares 1 $PYTHON member.py; await test -e ready
    export HOLDFAST_DIR=holdfast-1; holdfast put state kept; $PYTHON fill.py
    {"true" if CONTROL else "holdfast drain n0; await grep -q 'restarted empty' slurm-1.out"}; sleep 5
    scontrol update nodename=n0 state=down reason=dimm
    release_requeued; await job_has_ended; cat holdfast-1/launch.out""",
    {"member.py": MEMBER, "fill.py": FILL},
    ["KillWait=10"],
    timeout=90,
)
print("\n".join(line[:200] for line in output.splitlines()))
if "FINDS" not in output:
    give_up("the job did not run again")
verdict("FINDS b'kept'" not in output and "the job ran again without its acknowledged writes")
