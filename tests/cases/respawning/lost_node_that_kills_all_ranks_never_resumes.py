"""If all ranks die over a lost node, `launch --respawn` never uses its spare, and cannot resume."""

# Needs: slurm.
# The program aborts a second after the node is lost. In the control it aborts with no node lost.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
first = os.environ["HOLDFAST_RESTARTS"] == "0"
with holdfast.open(retry_for=20) as store:
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while first:
        if os.path.exists("abort"): os._exit(9)
        time.sleep(0.002)
    print("FINISHED", store.rank, flush=True)
"""
output = play(
    f"""export HOLDFAST_SNAPSHOT_EVERY=1 HOLDFAST_TIMEOUT=12
    sbatch --nodes=7 job.sbatch --spares 1 --lost-after 5 --respawn "$PYTHON" rank.py
    await test -e ready; sleep 4; {"" if CONTROL else "power_off n3; sleep 1;"} touch abort
    await eval '! squeue -h -t running | grep -q .'""",
    {"rank.py": RANK},
    ["SlurmdTimeout=300"],
    timeout=120,
)
print("\n".join(line for line in output.splitlines() if not line.startswith(" ")))
if "ExitCode" not in output or "saved " not in output:
    give_up("the job did not save, or did not end")
verdict("FINISHED" not in output and "the job failed, beside a snapshot and an idle spare")
