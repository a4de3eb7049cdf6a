"""Under `launch`, a rank's `echo > /dev/stderr` takes its earlier lines out of rank-N.out."""

# Expected to fail: bug 838.
# Needs: slurm.
# The control writes `>&2`.

from slurm import CONTROL, give_up, play, verdict

RANK = f"""echo first; echo second {">&2" if CONTROL else "> /dev/stderr"}"""
output = play(
    """sbatch --nodes=2 job.sbatch bash rank.sh; await job_has_ended
    sed 's/^/FILE /' holdfast-1/rank-0.out""",
    {"rank.sh": RANK},
    timeout=60,
)
print(output)
if "FILE second" not in output:
    give_up("the rank did not run")
verdict("FILE first" not in output and "the rank's first line is gone from its file")
