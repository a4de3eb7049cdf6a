"""Under `launch`, a job whose ranks all die faster than their restarts are filled never resumes."""

# Needs: slurm.
# Each node ends its stranded rank in its own time. The control kills all at once.

import inspect

import seatless
from slurm import CONTROL, give_up, play, verdict

KILLER = f"""
import holdfast, os, subprocess, time
store = holdfast.attach(retry_for=20, timeout=60)
for index in range(500): store.put(f"block/{{index}}", bytes(1 << 20))
store.close()
subprocess.run(["holdfast", "snapshot"], check=True)
found = subprocess.run(["pgrep", "-xf", "holdfast serve"], capture_output=True).stdout.split()
def rank_of(pid): return open(f"/proc/{{pid}}/environ").read().split("HOLDFAST_RANK=")[1][0]
pids = sorted(map(int, found), key=rank_of)
for first in (0, 2, 4):
    for rank in (first, first + 1): os.kill(pids[rank], 9)
    end = time.time() + (0 if {CONTROL} else 3)
    for rank in (first, first + 1):
        while not os.path.exists(f"holdfast-1/holdfast.marks/opened.{{rank}}") and time.time() < end: time.sleep(0.002)
print("KILLED")
"""
MENDER = """
from seatless import is_mended_by_recover
if is_mended_by_recover(open("status.txt").read(), 500, "holdfast-1"): print("SERVES")
"""
output = play(
    """HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=6 job.sbatch --respawn holdfast serve; export HOLDFAST_DIR=holdfast-1
    await test -d holdfast-1; "$PYTHON" killer.py; end=$((SECONDS + 40))
    await eval '((SECONDS > end)) || holdfast status >status.txt 2>&1'; cat status.txt
    holdfast status >/dev/null && echo SERVES || "$PYTHON" mender.py; scancel 1""",
    {"killer.py": KILLER, "mender.py": MENDER, "seatless.py": inspect.getsource(seatless)},
    ["KillWait=1"],
    timeout=120,
)
print(output)
if "KILLED" not in output:
    give_up("the ranks were not killed")
verdict("SERVES" not in output and "40 s after all ranks died, the store does not serve")
