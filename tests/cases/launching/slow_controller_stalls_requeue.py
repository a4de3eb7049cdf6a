"""A job that ends with its batch node is not requeued in time, if Slurm's controller stalls just then.

In the control it does not stall.
"""

# Needs: slurm.
# Expected to fail in some runs: bug 1152.

from slurm import CONTROL, give_up, play, verdict

STALL = "kill -STOP $(cat controller.pid); sleep 12; kill -CONT $(cat controller.pid)"
output = play(
    f"""sbatch --nodes=6 job.sbatch holdfast serve
    HOLDFAST_TIMEOUT=60 holdfast put --dir holdfast-1 state kept && echo ACKNOWLEDGED; sleep 3
    scontrol update nodename=n0 state=down reason=dimm; await grep -q _job_complete controller.log
    {"true" if CONTROL else STALL}; began=$SECONDS
    await eval 'is_requeued && [[ $(squeue -h -o %T) == PENDING ]] || ((SECONDS > began + 30))'
    echo STATE $(squeue -h -t all -o %T); cat holdfast-1/launch.out; exit""",
    settings=["KillWait=10"],
    timeout=120,
)
print(output)
if "ACKNOWLEDGED" not in output or "STATE" not in output:
    give_up("the job did not run")
verdict(
    "STATE PENDING" not in output
    and "STATE RUNNING" not in output
    and "the job neither runs nor waits to"
)
