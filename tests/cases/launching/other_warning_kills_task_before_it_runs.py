"""A warning signal other than TERM, USR1 or USR2 that kills a starting task of `launch` holds the job up."""

# Needs: slurm.
# Slurm's task prolog sends it, so that it comes at that moment. The control sends none.

from slurm import CONTROL, give_up, play, verdict

PROLOG = f"""#!/bin/sh
if {str(not CONTROL).lower()} && [ "$SLURM_STEP_ID.$SLURM_PROCID" = 0.2 ]; then kill -XCPU $PPID; fi
"""
output = play(
    """sbatch --nodes=4 job.sbatch echo FINISHED; end=$((SECONDS + 30))
    await eval 'job_has_ended || ((SECONDS > end))'; scancel 1 || true; ls holdfast-1""",
    {"prolog": PROLOG},
    ["KillWait=1"],
    timeout=90,
    before='chmod +x prolog && set -- "$@" "TaskProlog=$PWD/prolog"',
)
print(output)
if "ExitCode" not in output:
    give_up("the job did not end")
verdict(output.count("FINISHED") != 4 and "30 s after it began, the job has not run")
