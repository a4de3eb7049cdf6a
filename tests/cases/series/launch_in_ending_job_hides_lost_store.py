"""A script that traps SIGTERM goes on to its next launch as Slurm ends it, and the requeue starts empty.

The job gave no consent, so it must fail. In the control the script has no next launch.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import os, pathlib, time, holdfast
with holdfast.open() as store:
    if "SLURM_RESTART_COUNT" in os.environ:
        print("FINDS", (item := store.get("state")) and item.value, flush=True)
    else:
        store.put("state", b"acknowledged")
        pathlib.Path("ready").touch()
        time.sleep(100)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --nodes=1 --requeue --open-mode=append
trap 'echo Terminated' TERM
holdfast launch --stage model $PYTHON model.py; code=$?
{"true" if CONTROL else "holdfast launch --stage report true"}
echo WENT ON
exit $code
"""
output = play(
    "sbatch stages.sbatch; await test -e ready; requeue_unsaved; release_requeued",
    {"model.py": MODEL, "stages.sbatch": SCRIPT},
    ["AuthInfo=cred_expire=10"],
)
print(output)
if output.count("WENT ON") != 2:
    give_up("the script did not reach its end in both runs")
if "FINDS" in output:
    verdict("the requeued job started empty")
is_refused = "has no snapshot" in output and "ExitCode=1:0" in output
verdict(not is_refused and "the job did not fail and say why")
