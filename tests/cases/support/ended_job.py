"""A job under Slurm that is ended while its ranks write. Its snapshot must have every write."""

import re

from slurm import CONTROL, give_up, play, verdict

RANK = """
import itertools, os, time, holdfast
with holdfast.open(retry_for=60) as store:
    for step in itertools.count(1):
        if os.path.exists("stop"): break
        store.put(f"count/{store.rank}", b"%d" % step)
        with open(f"acknowledged-{store.rank}", "a") as file: print(step, file=file)
        time.sleep(0.02)
"""
CHECK = """
import pathlib, holdfast
try:
    saved = holdfast.open_snapshot("saved")
except holdfast.Error:
    saved = {}
for rank in range(4):
    last = pathlib.Path(f"acknowledged-{rank}").read_text().split()[-1]
    print("ACKNOWLEDGED", last, "SAVED", int(saved.get(f"count/{rank}") or 0))
"""


def end_by(ending, settings=("KillWait=10",), submit="", options="", requeued=False):
    """Gives the verdict. In the control the ranks close the store instead."""
    output = play(
        f"""HOLDFAST_SNAPSHOT_DIR=$PWD/saved sbatch -N4 {submit} job.sbatch {options} "$PYTHON" rank.py
        for rank in 0 1 2 3; do await test -s acknowledged-$rank; done
        holdfast snapshot --dir holdfast-1; {"touch stop" if CONTROL else ending}
        await eval '[[ -z $(squeue --noheader --jobs=1 --states=running,completing) ]]'
        squeue --noheader --jobs=1 --format=STATE=%T; "$PYTHON" check.py; scancel --user=root""",
        {"rank.py": RANK, "check.py": CHECK},
        settings,
        timeout=120,
    )
    print(output)
    counts = re.findall(r"ACKNOWLEDGED (\d+) SAVED (\d+)", output)
    if len(counts) != 4:
        give_up("the job did not write, or did not end")
    lost = sum(max(0, int(last) - int(saved)) for last, saved in counts)
    verdict(
        (lost > 0 and f"the snapshot lacks {lost} acknowledged writes")
        or (requeued and not CONTROL and "STATE=PENDING" not in output and "it was not requeued")
    )
