"""A sound member has no forecast for one step, and is taken for hung while the filter waits out its timeout.

One of its processes waits for the analysis, and the other sits in a broadcast. In the control it has a forecast.
"""

# Needs: slurm.

from guide_under_slurm import members_in
from slurm import CONTROL, give_up, play, verdict

MEMBER = f"""
import os, time, holdfast
task = int(os.environ["SLURM_PROCID"])
with holdfast.attach(retry_for=30) as store:
    for step in 1, 2, 3:
        if task == 0:
            if step < 3 or {CONTROL}: store.put(f"forecast/{{step}}", b"")
            store.wait(f"analysis/{{step}}", timeout=None), open(f"broadcast-{{step}}", "w").close()
        while not os.path.exists(f"broadcast-{{step}}"): time.sleep(0.1)
"""
FILTER = """
import holdfast
with holdfast.attach(retry_for=30) as store:
    for step in 1, 2, 3:
        store.wait(f"forecast/{step}", timeout=15), store.put(f"analysis/{step}", b"")
"""
SCRIPT = """#!/bin/bash
exec holdfast launch --hung-after 5 --members 1 --nodes 2 "$PYTHON" member.py : --members 1 "$PYTHON" filter.py
"""
output = play(
    "sbatch --nodes=3 --ntasks-per-node=1 all.sbatch",
    {"member.py": MEMBER, "filter.py": FILTER, "all.sbatch": SCRIPT},
    timeout=90,
)
print(output)
if "Submitted" not in output:
    give_up("the job did not start")
verdict(
    (members_in(output, "is hung") and "a sound member was restarted")
    or ("ExitCode=0:0" not in output and "the job did not end well")
)
