"""A SIGTERM that the ranks outlive ends the spares."""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, signal, time, holdfast
for warning in signal.SIGTERM, signal.SIGUSR1: signal.signal(warning, lambda *_: None)  # It would checkpoint.
with holdfast.open(retry_for=30) as store:
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while not os.path.exists("go"): store.add("steps"); time.sleep(0.1)
    print("FINISHED", store.rank, flush=True)
"""
output = play(
    f"""sbatch --nodes=7 job.sbatch --spares 1 --lost-after 5 "$PYTHON" rank.py; await test -e ready; sleep 4
    scancel --signal={"USR1" if CONTROL else "TERM"} 1; sleep 6; power_off n3; sleep 10; touch go""",
    {"rank.py": RANK},
    timeout=100,
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("Exit", "FIN", "TIMED")) or "launch on" in line
    )
)
if "n3 is lost" not in output or "ExitCode" not in output:
    give_up(output)
verdict(
    "no spare is ready" in output
    and "FINISHED 3" not in output
    and "the spare was healthy and unused, and rank 3 never ran again"
)
