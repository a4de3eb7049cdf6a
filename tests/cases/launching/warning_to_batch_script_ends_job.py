"""A warning SIGTERM to the batch script, as from `--signal=B:TERM@600`, ends the job unsaved."""

# Needs: slurm.
# One comes while `launch` starts its step, and one later. The ranks get neither. The control sends
# SIGUSR1.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, signal, time, holdfast
for warning in signal.SIGTERM, signal.SIGUSR1: signal.signal(warning, signal.SIG_IGN)
with holdfast.open(retry_for=20) as store:
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while not os.path.exists("go"): time.sleep(0.1)
    print("FINISHED", store.rank, flush=True)
"""
WARN = f"scancel --batch --signal={'USR1' if CONTROL else 'TERM'} 1"
output = play(
    f"""mkdir slow; install slow_srun slow/srun
    PATH=$PWD/slow:$PATH sbatch --nodes=5 job.sbatch --requeue "$PYTHON" rank.py
    await eval 'test -e ready || job_has_ended'; sleep 2; {WARN} || true; sleep 10; touch go""",
    {
        "rank.py": RANK,
        "slow_srun": f'#!/bin/sh\n{WARN}; sleep 1; PATH=${{PATH#*:}} exec srun "$@"\n',
    },
    ["KillWait=2"],
    timeout=60,
)
print(output)
if "ExitCode" not in output:
    give_up("the job did not end")
verdict("FINISHED" not in output and "a warning ended the job and its store, with no save")
