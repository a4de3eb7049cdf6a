"""`launch` cannot start its tasks in a directory whose name has a backslash."""

# Needs: slurm.
# Slurm drops every backslash from the name of an output file. The control's directory has none.

from slurm import CONTROL, give_up, play, verdict

NAME = "a%jb" if CONTROL else "a%j\\b"
output = play(
    f"""mkdir '{NAME}'; (cd '{NAME}'; sbatch --nodes=3 ../job.sbatch echo FINISHED)
    await job_has_ended; mv a*b/slurm-1.out .""",
    settings=["KillWait=1"],
    timeout=60,
)
print(output)
if "ExitCode" not in output:
    give_up("the job did not end")
verdict(output.count("FINISHED") != 3 and "the job has not run")
