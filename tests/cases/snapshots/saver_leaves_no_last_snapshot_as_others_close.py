"""If the lowest rank is the last to end, and leaves, there is no last snapshot, no error, and
exit code 0.
"""

import glob
import os
import subprocess
import sys
import tempfile
import time

BUILD = os.path.abspath(os.environ.get("HOLDFAST_BUILD", "build"))
LAST, DRAIN = 3 if "--control" in sys.argv else 0, "--drain" in sys.argv
RANK = f"""
import pathlib, time, holdfast
store = holdfast.open()
store.put(f"result/{{store.rank}}", b"x")
if store.rank == {LAST}:
    time.sleep(2); pathlib.Path("last").touch()
    try:
        while {DRAIN}: store.get("result/0"); time.sleep(0.1)
    except holdfast.Closed: pass
    store.leave()
else:
    store.close(); print("closed well")
"""
with tempfile.TemporaryDirectory() as root:
    os.chdir(root)
    env = {
        **os.environ,
        "PYTHONPATH": BUILD + "/python",
        "HOLDFAST_SNAPSHOT_DIR": "saved",
        "HOLDFAST_DIR": "job",
    }
    job = subprocess.Popen(
        [BUILD + "/bin/holdfast", "run", "--nodes", "6", "--", sys.executable, "-B", "-c", RANK],
        env=env,
    )
    while DRAIN and job.poll() is None and not os.path.exists("last"):
        time.sleep(0.1)
    if DRAIN:
        subprocess.run([BUILD + "/bin/holdfast", "drain", f"node{LAST}"], env=env, timeout=60)
    code, saved = job.wait(60), glob.glob("saved/snapshot-*")
    if not os.path.exists("last"):
        sys.exit(2)
print("exit code", code, "snapshots", saved)
print("FAULT: success, and no last snapshot" if code == 0 and not saved else "no fault")
sys.exit(1 if code == 0 and not saved else 0)
