"""`holdfast run --respawn` exits with 0 though the slowest rank crashed and its work was never
done.
"""

import os
import subprocess
import sys
import tempfile

BUILD = os.path.abspath(os.environ.get("HOLDFAST_BUILD", "build"))
RANK = """
import os, resource, time, holdfast
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
with holdfast.open() as store:
    if store.rank == 3 and os.environ["HOLDFAST_RESTARTS"] == "0": time.sleep(1); os.abort()
    store.put(f"result/{store.rank}", b"x"); os.write(1, b"done\\n")
"""
hidden = 0
for _ in range(5):
    with tempfile.TemporaryDirectory() as root:
        ran = subprocess.run(
            [
                BUILD + "/bin/holdfast",
                "run",
                "--nodes",
                "6",
                *([] if "--control" in sys.argv else ["--respawn"]),
                "--",
                sys.executable,
                "-B",
                "-c",
                RANK,
            ],
            capture_output=True,
            text=True,
            timeout=60,
            env={**os.environ, "PYTHONPATH": BUILD + "/python", "HOLDFAST_SNAPSHOT_DIR": root},
        )
    if "signal 6" not in ran.stderr:
        print(ran.stderr)
        sys.exit(2)
    print("exit code", ran.returncode, "with", ran.stdout.count("done"), "of 6 results")
    hidden += ran.returncode == 0 and ran.stdout.count("done") < 6
print(f"FAULT: {hidden} of 5 runs reported success" if hidden else "no fault")
sys.exit(1 if hidden else 0)
