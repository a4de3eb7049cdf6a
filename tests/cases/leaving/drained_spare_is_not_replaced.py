"""A drained spare's rank is not restarted if its node's first rank had ended before the first move."""

# Needs: slurm.
# Two ranks a node, two spares. Rank 6 ends early. n3 is drained, so rank 7 moves to n6. Then n6 is
# drained, with n7 idle. In the control rank 6 works on, and moves too.

from slurm import CONTROL, give_up, play, verdict

RANK = f"""
import os, pathlib, socket, time, holdfast
with holdfast.open(retry_for=20) as store:
    print("RANK", store.rank, "on", socket.gethostname(), flush=True)
    if store.rank == 6 and not {CONTROL}: store.leave(), exit()
    if store.rank == 7: pathlib.Path("on-" + socket.gethostname()).touch()
    try:
        while not os.path.exists("go"): store.get("x"), time.sleep(0.1)
        print("FINISHED", store.rank, flush=True)
    except holdfast.Closed:
        pass  # As `holdfast serve` does.
"""
output = play(
    """sbatch --nodes=8 --ntasks-per-node=2 job.sbatch --spares 2 "$PYTHON" rank.py
    await test -e on-n3; sleep 4; holdfast drain --dir holdfast-1 n3
    await test -e on-n6; sleep 3; holdfast drain --dir holdfast-1 n6
    for second in {1..20}; do test -e on-n7 || sleep 1; done; sleep 1; touch go""",
    {"rank.py": RANK},
    timeout=90,
)
print(output)
if "RANK 7 on n6" not in output or "ExitCode" not in output:
    give_up("the first move failed, or the job did not end")
verdict(
    "FINISHED 7" not in output
    and "rank 7 was drained and never restarted, beside an idle spare"
    + ", and the job completed with 0" * ("ExitCode=0:0" in output)
)
