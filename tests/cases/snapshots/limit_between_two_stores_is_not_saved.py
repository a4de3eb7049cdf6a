"""If --save-before falls between two stores of a program, `launch` neither saves nor requeues the job."""

# Needs: slurm.
# The program closes one store, works for a few seconds, and opens the next, before the limit.
# The control opens the second store before the moment for the save.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
if os.environ.get("SLURM_RESTART_COUNT"):
    print("RUN 1 with", os.environ.get("HOLDFAST_RESTORE"), flush=True)
    raise SystemExit
with holdfast.open(retry_for=30) as store: store.put("cycle", b"1")
open("closed", "w").close()
while not os.path.exists("go"): time.sleep(0.05)  # Writes its output, say.
with holdfast.open(retry_for=30) as store:
    store.put("cycle", b"2")
    open("second", "w").close()
    time.sleep(1000)
"""
# The limit is 2 minutes, so the save is due after 90 s. The second store opens 6 s after that.
output = play(
    f"""sbatch --nodes=3 --time=2 job.sbatch --requeue $PYTHON model.py; await test -e closed
    {"" if CONTROL else "await eval '[[ $(squeue -h -o %L) < 0:25 ]]'"}
    touch go; await test -e second; echo SECOND STORE IS OPEN with $(squeue -h -o %L) left
    until is_requeued || [[ -z $(squeue --noheader) ]]; do sleep 0.2; done
    if is_requeued; then release_requeued; fi""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=220,
)
print(output)
if "SECOND STORE IS OPEN" not in output:
    give_up("the second store did not open")
verdict(
    "RUN 1 with /" not in output
    and "the job ran into its limit with an open store, unsaved and not requeued"
)
