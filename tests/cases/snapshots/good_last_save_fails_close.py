"""`close` reports that the last snapshot may be missing, and so fails the job, though it was
saved.
"""

import os
import subprocess
import sys
import tempfile

BUILD = os.path.abspath(os.environ.get("HOLDFAST_BUILD", "build"))
RANK = f"""
import os, time, holdfast
with holdfast.open(retry_for=20) as store:
    store.put(f"result/{{store.rank}}", b"x")
    if store.rank == {5 if "--control" in sys.argv else 0}: time.sleep(2); os.kill(os.getpid(), 9)
    if store.rank != 1: time.sleep(4)
"""
with tempfile.TemporaryDirectory() as root:
    ran = subprocess.run(
        [BUILD + "/bin/holdfast", "run", "--nodes", "6", "--", sys.executable, "-B", "-c", RANK],
        text=True,
        timeout=100,
        capture_output=True,
        env={**os.environ, "PYTHONPATH": BUILD + "/python", "HOLDFAST_SNAPSHOT_DIR": root},
    )
    print(ran.stderr, "exit code", ran.returncode)
    if [name for name in os.listdir(root) if not name.startswith(".tenant.")] != [
        "snapshot-000001"
    ]:
        sys.exit(2)
fault = "may not have saved" in ran.stderr
print("FAULT: a close failed after a good last save" if fault else "no fault")
sys.exit(1 if fault else 0)
