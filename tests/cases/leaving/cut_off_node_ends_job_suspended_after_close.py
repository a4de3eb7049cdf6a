"""A node that was cut off and replaced ends a job that Slurm suspends while its ranks write their results."""

# Needs: slurm.
# A finished store counts as one that answers, so that node takes over, never stands down, finds all
# others silent and posts an exit code. The control leaves the node connected.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
with holdfast.open(retry_for=100) as store:
    rank = store.rank
    open(f"ready-{rank}-{os.environ['HOLDFAST_RESTARTS']}", "w").close()
    while not os.path.exists("close"): time.sleep(0.1)
open(f"closed-{rank}", "w").close()
while not os.path.exists("end"): time.sleep(0.1)  # It writes its results.
print(f"rank {rank} WROTE its results", flush=True)
"""
output = play(
    f"""sbatch --nodes=6 job.sbatch --spares 1 --lost-after 3 $PYTHON model.py
    await test -e ready-3-0; {"" if CONTROL else "ip link set n3 down; await test -e ready-3-1"}
    touch close; await test -e closed-3; sleep 2
    scontrol suspend 1; sleep 15; scontrol resume 1; echo RESUMED; sleep 5; touch end
    await job_has_ended; holdfast events --dir holdfast-1""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=140,
)
print("\n".join(line[:200] for line in output.splitlines()))
if "RESUMED" not in output or "TIMED OUT" in output:
    give_up("the job was not suspended and resumed, or did not end")
verdict(
    output.count("WROTE") < 5
    and "the job ended without its results, though five healthy nodes were only suspended"
)
