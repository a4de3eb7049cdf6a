"""A job whose handlers of SIGTERM call `_exit` ends late when it is cancelled, or is requeued.

Each rank is kept until `launch` knows that no save is due. In the control the signal is only a
warning, and the job must end with the handlers' exit code.
"""

# Needs: slurm.

import re

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, signal, time, holdfast
signal.signal(signal.SIGTERM, lambda *_: os._exit(7))
store = holdfast.open(retry_for=30)
if store.add("ready") == store.size: pathlib.Path("ready").touch()
time.sleep(300)
"""
output = play(
    f"""sbatch --nodes=6 job.sbatch "$PYTHON" rank.py; await test -e ready; sleep 2
    SECONDS=0; scancel {"--signal=TERM" * CONTROL} 1
    await eval '[[ -z $(squeue --noheader) ]]'; echo "TOOK $SECONDS"; cat holdfast-1/launch.out""",
    {"rank.py": RANK},
    ["KillWait=30"],
    timeout=90,
)
print(output)
if "Submitted" not in output:
    give_up("the job did not start")
took = re.search(r"TOOK (\d+)", output)
verdict(
    ((not took or int(took[1]) >= 15) and "the job ended late")
    or ("requeueing" in output and "the signal was taken for the loss of the batch node")
    or (CONTROL and "ExitCode=7:0" not in output and "the handlers' exit code was lost")
)
