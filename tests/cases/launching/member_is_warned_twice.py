"""Where Slurm tracks all of a step's processes, members get its warning signal twice."""

# Expected to fail in some runs: bug 470.
# Needs: slurm.
# Two signals may merge. In the control Slurm tracks only process groups.

from slurm import CONTROL, give_up, play, verdict

MEMBER = """
import os, pathlib, signal, time
signal.signal(signal.SIGUSR1, lambda *_: os.write(1, b"WARNED\\n"))
pathlib.Path("ready" + os.environ["SLURM_PROCID"]).touch()
while not os.path.exists("go"): time.sleep(0.01)
"""
output = play(
    """sbatch --nodes=3 job.sbatch --members 1 "$PYTHON" member.py
    await test -e ready0 -a -e ready1 -a -e ready2; scancel --signal=USR1 1
    await grep -q WARNED holdfast-1/member-0.out; sleep 1; touch go""",
    {"member.py": MEMBER},
    [] if CONTROL else ["ProctrackType=proctrack/linuxproc"],
    timeout=90,
)
print(output)
if "ExitCode" not in output:
    give_up("the job did not end")
verdict(output.count("WARNED") > 3 and f"three tasks got {output.count('WARNED')} signals")
