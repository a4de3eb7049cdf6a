"""`srun holdfast launch` does not name its mistake if the first task fails before the others."""

# Needs: slurm.
# In the control the other task is the first to fail.

from slurm import CONTROL, give_up, play, verdict

TASK = f"""
test "$SLURM_PROCID" = {1 if CONTROL else 0} || sleep 20
exec holdfast launch true
"""
output = play(
    "sbatch --nodes=2 --wrap 'srun --kill-on-bad-exit sh task.sh'",
    {"task.sh": TASK},
    ["KillWait=1"],
)
print(output)
if "Exited with exit code" not in output:
    give_up("no task failed")
verdict("not by srun" not in output and "the mistake was not named")
