"""A requeued job resumes from a snapshot that lacks acknowledged writes, and does not say so.

In the control the store has closed before the requeue, and nothing is to be said.
"""

# Needs: slurm.

import re

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
is_first = "SLURM_RESTART_COUNT" not in os.environ
with holdfast.open(retry_for=30):
    pathlib.Path("ready").touch()
    while is_first and not os.path.exists("close"): time.sleep(0.1)
pathlib.Path("closed").touch()
if is_first: time.sleep(100)
"""
output = play(
    f"""export HOLDFAST_SNAPSHOT_DIR=saved HOLDFAST_SNAPSHOT_EVERY=1800; sbatch --nodes=3 job.sbatch "$PYTHON" rank.py
    await test -e ready; date -u '+BEFORE %FT%TZ'; sleep 1; holdfast snapshot --dir holdfast-1
    date -u '+AFTER %FT%TZ'; sleep 2; {"touch close; await test -e closed" if CONTROL else ""}
    requeue_unsaved; release_requeued""",
    {"rank.py": RANK},
    ["KillWait=1"],
    timeout=90,
)
print(output)
if "resuming from" not in output:
    give_up("the job did not resume")
before, after = (re.search(rf"{word} (\S+)", output)[1] for word in ("BEFORE", "AFTER"))
said = re.search(r"writes acknowledged after (\S+) may be missing", output)
if CONTROL:
    verdict(said and "the job warns of a snapshot that lacks nothing")
verdict(
    not (said and before <= said[1] <= after) and "the job does not say since when it lacks writes"
)
