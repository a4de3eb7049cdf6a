"""`serve` ranks do not hand over after SIGTERM if exactly one rank of the job was not signalled."""

import os
import shutil
import subprocess
import sys
import tempfile
import time

TOOL = os.path.abspath(os.environ.get("HOLDFAST_BUILD", "build")) + "/bin/holdfast"
env = {
    **os.environ,
    "HOLDFAST_DIR": tempfile.mkdtemp(),
    "HOLDFAST_SIZE": "6",
    "HOLDFAST_ADDRESS": "127.0.0.1",
}
servers = [
    subprocess.Popen(
        [TOOL, "serve"], env={**env, "HOLDFAST_RANK": str(r), "HOLDFAST_NODE": f"n{r}"}
    )
    for r in range(6)
]
try:
    if subprocess.run([TOOL, "put", "k", "v"], env={**env, "HOLDFAST_TIMEOUT": "30"}).returncode:
        sys.exit(2)
    time.sleep(1)
    signalled = servers[: 4 if "--control" in sys.argv else 5]
    for server in signalled:
        server.terminate()
    deadline = time.time() + 30
    while time.time() < deadline and any(s.poll() is None for s in signalled):
        time.sleep(0.1)
    codes = [server.poll() for server in signalled]
finally:
    for server in servers:
        server.kill(), server.wait()
    shutil.rmtree(env["HOLDFAST_DIR"])
print("exit codes:", codes)
print("no fault" if set(codes) == {0} else "FAULT: still running 30 s after SIGTERM")
sys.exit(0 if set(codes) == {0} else 1)
