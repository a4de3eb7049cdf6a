"""A script that clears the job's folders starts empty after a requeue, though it gave no consent.

In the control the job is requeued before its first launch, so both its stages must run.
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
WAIT = "[[ $SLURM_RESTART_COUNT ]] || { touch ready; sleep 100; }"
SCRIPT = f"""#!/bin/bash
#SBATCH --nodes=1 --requeue --open-mode=append
{WAIT if CONTROL else ""}
for try in 1 2; do
  rm -rf holdfast-*
  holdfast launch $PYTHON model.py
done
"""
output = play(
    "sbatch tidy.sbatch; await test -e ready; scontrol requeue 1; release_requeued",
    {"model.py": MODEL, "tidy.sbatch": SCRIPT},
    ["AuthInfo=cred_expire=10"],
)
print(output)
if "Restarts=1" not in output:
    give_up("the job was not requeued")
if CONTROL:
    has_run = output.count("FINDS None") == 2 and "ExitCode=0:0" in output
    verdict(not has_run and "a job that had lost nothing was refused")
if "FINDS" in output:
    verdict("the requeued job started empty")
is_refused = output.count("has no snapshot") == 2 and "ExitCode=1:0" in output
verdict(not is_refused and "the job did not fail and say why")
