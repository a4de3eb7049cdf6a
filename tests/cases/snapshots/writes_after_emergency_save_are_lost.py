"""The batch node is set down, and the disk is quick. The job is saved in time, but goes on
acknowledging writes that the save lacks. The requeued job reads an older count, and exits with 0.

It passes if the next run has every acknowledged add, and does not warn that some may be missing.
With --control the program stops adding before the node is set down.
"""

# Needs: slurm.

import re

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
is_first = "SLURM_RESTART_COUNT" not in os.environ
with holdfast.open(retry_for=30) as store:
    if store.rank == 1 and is_first:
        with open("acknowledged", "w", buffering=1) as out:
            while not os.path.exists("rest"):
                print(store.add("count"), file=out)
    if is_first: time.sleep(100)
    if store.rank == 1: print("FINDS", store.add("count", 0), flush=True)
"""
output = play(
    f"""HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=6 job.sbatch "$PYTHON" rank.py
    await test -s acknowledged; {"touch rest;" * CONTROL} sleep 2
    scontrol update nodename=n0 state=down reason=dimm; release_requeued; await job_has_ended
    echo ACKNOWLEDGED $(tail -n 1 acknowledged); cat holdfast-1*/rank-1.out""",
    {"rank.py": RANK},
    ["KillWait=30"],
)
print(output)
acknowledged, found = (re.search(word + r" (\d+)", output) for word in ("ACKNOWLEDGED", "FINDS"))
if not acknowledged or "Restarts=1" not in output:
    give_up("the job was not requeued")
if not found:
    verdict("the job did not resume")
lost = int(acknowledged[1]) - int(found[1])
verdict(
    (lost > 0 and f"{lost} acknowledged adds are lost, and {re.findall('ExitCode=.*', output)}")
    or ("may be missing" in output and "the save was not marked as the store's last")
)
