"""If the batch node is cut off but keeps the file system, the job holds its nodes after all ranks have ended."""

# Needs: slurm.
# The rule: once the ranks of a job without its batch node end, it is cancelled. Slurm has taken the
# node out, so it never hears of the script's exit. In the control the node loses power.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
with holdfast.open(retry_for=100) as store:
    open(f"ready-{store.rank}-{os.environ['HOLDFAST_RESTARTS']}", "w").close()
    while not os.path.exists("end"): time.sleep(0.1)
open(f"closed-{store.rank}", "w").close()
"""
output = play(
    f"""sbatch --nodes=6 job.sbatch --spares 1 --lost-after 3 $PYTHON model.py; await test -e ready-0-0
    sleep 2; {"power_off n0" if CONTROL else "ip link set n0 down"}; await test -e ready-0-1
    await nodes_are down n0; touch end; await test -e closed-0; echo CLOSED
    for second in $(seq 25); do job_has_ended || sleep 1; done
    job_has_ended || echo STILL RUNS; squeue; holdfast events --dir holdfast-1; scancel 1 || true""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=130,
)
print("\n".join(line[:200] for line in output.splitlines()))
if "CLOSED" not in output:
    give_up("the ranks did not end")
verdict("STILL RUNS" in output and "25 s after all ranks ended, the job still holds five nodes")
