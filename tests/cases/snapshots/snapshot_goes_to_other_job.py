"""The runbook's `holdfast snapshot` saves a job into ANOTHER job's series; both then resume
wrongly.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
with holdfast.open() as store:
    pathlib.Path(f"started-{os.environ['SLURM_JOB_ID']}-{os.environ.get('SLURM_RESTART_COUNT', 0)}").touch()
    while not os.path.exists("go"): time.sleep(0.1)
"""
output = play(
    f"""export HOLDFAST_SNAPSHOT_EVERY=1800
    export HOLDFAST_SNAPSHOT_DIR=$PWD/a; sbatch --nodes=4 job.sbatch "$PYTHON" rank.py
    export HOLDFAST_SNAPSHOT_DIR=$PWD/b; sbatch --nodes=4 job.sbatch "$PYTHON" rank.py
    {"unset HOLDFAST_SNAPSHOT_DIR HOLDFAST_SNAPSHOT_EVERY" if CONTROL else ""}
    for job in 2 1; do
      await test -e started-$job-0; export HOLDFAST_DIR=holdfast-$job
      holdfast put owner job$job; holdfast snapshot; scontrol requeuehold $job
    done
    await eval '[[ $(squeue --noheader --states=pending | wc -l) == 2 ]]'
    for job in 1 2; do scontrol release $job; scontrol update jobid=$job starttime=now; done
    for job in 1 2; do
      await test -e started-$job-1; echo "GET $job: $(holdfast get --dir holdfast-$job.1 owner 2>&1)"
    done; touch go""",
    {"rank.py": RANK},
)
print("\n".join(line for line in output.splitlines() if line.startswith(("GET", "saved"))))
if "GET 2:" not in output:
    give_up(output)
verdict(
    not ("GET 1: job1" in output and "GET 2: job2" in output)
    and "a job did not resume with its own data"
)
