"""A second `holdfast launch` in a running job's directory is "refused", but first damages that
job.
"""

# Needs: slurm.

import sys

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
job, run = os.environ["SLURM_JOB_ID"], os.environ.get("SLURM_RESTART_COUNT", "0")
with (holdfast.attach if "HOLDFAST_MEMBER" in os.environ else holdfast.open)(retry_for=20) as store:
    store.add("count")
    pathlib.Path(f"started-{job}-{run}").touch()
    while not os.path.exists("go" + job): time.sleep(0.1)
"""
members = "--members 2" if "--members" in sys.argv else ""
submit = (
    f'sbatch --nodes=4 --ntasks-per-node=1 job.sbatch {members or "--requeue"} "$PYTHON" rank.py'
)
requeue = (
    ""
    if members
    else """holdfast snapshot; scontrol requeue 1; release_requeued
    await test -e started-1-1; export HOLDFAST_DIR=holdfast-1.1"""
)
output = play(
    f"""{submit}; await test -e started-1-0
    export HOLDFAST_DIR=holdfast-1; holdfast put precious yes; echo PUT DONE; touch go2
    {"env -u HOLDFAST_DIR" if CONTROL else ""} {submit}
    await eval '[[ -z $(squeue --noheader --jobs=2 --states=pending,running) ]]'; sleep 2
    {requeue}
    echo "GET: $(holdfast get precious 2>&1)"; touch go1""",
    {"rank.py": RANK},
)
print("\n".join(line for line in output.splitlines() if line.startswith(("GET", "saved"))))
if "PUT DONE" not in output or "GET:" not in output:
    give_up(output)
verdict("GET: yes" not in output and "job 1 lost its store's contents to a job that was refused")
