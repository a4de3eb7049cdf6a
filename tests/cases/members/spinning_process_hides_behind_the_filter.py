"""One process of a member loops before it writes a forecast, while another waits for the analysis that needs it.

It does so again in the first step after its restart. A second member is sound, and is only held up.
In the control nothing loops, but the filter waits long for observations.
"""

# Needs: slurm.
# Expected to fail: bug 4191.

from guide_under_slurm import members_in
from slurm import CONTROL, give_up, play, verdict

MEMBER = f"""
import os, time, holdfast
member, task, restarts = (
    int(os.environ[name]) for name in ("HOLDFAST_MEMBER", "SLURM_PROCID", "HOLDFAST_RESTARTS"))
with holdfast.attach(retry_for=30) as store:
    for step in range(3 if restarts else 1, 5):
        while (member, task, step) == (0, 1, 3) and restarts < {0 if CONTROL else 2}: time.sleep(1)
        if task == 1: store.put(f"forecast/{{member}}/{{step}}", b"")
        if task == 0: store.wait(f"analysis/{{step}}", timeout=None), open(f"broadcast-{{member}}-{{step}}", "w").close()
        while not os.path.exists(f"broadcast-{{member}}-{{step}}"): time.sleep(0.1)
"""
FILTER = f"""
import holdfast
with holdfast.attach(retry_for=30) as store:
    for step in range(1, 5):
        for member in 0, 1: store.wait(f"forecast/{{member}}/{{step}}", timeout=None)
        if {CONTROL} and step == 4: store.wait("observations", timeout=12)
        store.put(f"analysis/{{step}}", b"")
"""
SCRIPT = """#!/bin/bash
exec holdfast launch --hung-after 5 --members 2 --nodes 2 "$PYTHON" member.py : --members 1 "$PYTHON" filter.py
"""
output = play(
    "sbatch --nodes=5 --ntasks-per-node=1 all.sbatch",
    {"member.py": MEMBER, "filter.py": FILTER, "all.sbatch": SCRIPT},
    timeout=90,
)
print(output)
if "Submitted" not in output:
    give_up("the job did not start")
verdict(
    ("ExitCode=0:0" not in output and "the job did not end well")
    or (members_in(output, "is hung") != [0] * (not CONTROL) and "the wrong members were hung")
)
