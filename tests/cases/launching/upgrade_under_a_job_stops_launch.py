"""Once the command's file has been replaced, as by an upgrade, `launch` can start nothing more."""

# Needs: slurm.
# It runs itself to restart a member, as here, and to save the job. The control replaces nothing.

from slurm import CONTROL, give_up, play, verdict

MEMBER = """
touch started
until test -e go; do sleep 0.1; done
test "$HOLDFAST_RESTARTS" -gt 0 || exit 1
echo MEMBER IS DONE
"""
UPGRADE = "cp bin/holdfast new; mv new bin/holdfast"
output = play(
    f"""mkdir bin; cp "$(command -v holdfast)" bin; PATH=$PWD/bin:$PATH
    sbatch --nodes=3 job.sbatch --members 1 --respawn sh member.sh; await test -e started
    {"" if CONTROL else UPGRADE}
    echo STARTED; touch go
    until [[ -z $(squeue --noheader) ]] || grep -q 'cannot run' slurm-1.out; do sleep 0.2; done
    scancel 1""",
    {"member.sh": MEMBER},
    ["KillWait=1"],
    timeout=90,
)
print(output)
if "STARTED" not in output:
    give_up("the member did not start")
verdict("MEMBER IS DONE" not in output and "the member was not restarted")
