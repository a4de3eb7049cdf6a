"""Ranks that close at SIGTERM are not saved when the batch node is set down, if its rank has moved to a spare."""

# Needs: slurm.
# No rank is killed with the node, so the store has closed before the save. The control does not drain it first.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, signal, time, holdfast
told = []
signal.signal(signal.SIGTERM, lambda *_: told.append(1))
first = "SLURM_RESTART_COUNT" not in os.environ
with holdfast.open(retry_for=30) as store:
    if first and store.add("ready") == store.size:
        for index in range(100): store.put(f"block/{index}", bytes(1 << 20))
        pathlib.Path("ready").touch()
    while first and not told and not os.path.exists("go"): time.sleep(0.01)
    if store.rank == 1 and not told: print("FINDS", store.add("ready", 0) >= store.size, flush=True)
"""
DRAIN = "holdfast drain --dir holdfast-1 n0 --force; await grep -q 'restarted empty' slurm-1.out"
output = play(
    f"""sbatch --nodes=6 job.sbatch --spares 1 "$PYTHON" rank.py; await test -e ready
    {"true" if CONTROL else DRAIN}; sleep 2; scontrol update nodename=n0 state=down reason=dimm
    sleep 3; touch go; await eval 'is_requeued || grep -qs FINDS holdfast-1/rank-1.out'
    if is_requeued; then release_requeued; fi; await job_has_ended; cat holdfast-1/launch.out""",
    {"rank.py": RANK},
    ["KillWait=10"],
    timeout=90,
)
print(output)
if "FINDS" not in output:
    give_up("the job neither went on nor ran again")
verdict("FINDS True" not in output and "the job ran again without its acknowledged writes")
