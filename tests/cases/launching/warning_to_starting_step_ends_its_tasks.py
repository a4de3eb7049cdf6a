"""A warning SIGTERM to the job's steps, as from `--signal=TERM@600`, ends `launch`'s tasks if they are starting."""

# Needs: slurm.
# The program ignores it. A task takes it for the end until it has read a roster, so its healthy node
# counts as lost. A moment earlier it dies of it, and the step fails. In the control the warning comes once the ranks run.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import pathlib, signal, time, holdfast
signal.signal(signal.SIGTERM, signal.SIG_IGN)
with holdfast.open(retry_for=20) as store:
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    time.sleep(3); print("FINISHED", store.rank, flush=True)
"""
STARTS = "pgrep -f '^[^ ]*holdfast launch --board' >/dev/null"
output = play(
    f"""sbatch --nodes=5 job.sbatch --requeue --lost-after 5 $PYTHON rank.py
    until {"test -e ready" if CONTROL else STARTS}; do sleep 0.01; done; scancel --signal=TERM 1 || true; echo WARNED
    for second in $(seq 20); do job_has_ended || sleep 1; done; scancel 1 || true""",
    {"rank.py": RANK},
    ["KillWait=1"],
    timeout=120,
)
print("\n".join(line[:200] for line in output.splitlines()))
if "WARNED" not in output:
    give_up("the job was not warned")
verdict(
    output.count("FINISHED") < 5
    and ("is lost with" in output or "could not start the job" in output)
    and "a warning ended the tasks of healthy nodes, and the job never ran"
)
