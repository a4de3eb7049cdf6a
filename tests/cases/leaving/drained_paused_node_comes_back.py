"""`drain` reports a paused node as drained, but its rank is never asked to leave, and takes its
copies back on waking.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

BUILD = os.path.abspath(os.environ.get("HOLDFAST_BUILD", "build"))
TOOL = BUILD + "/bin/holdfast"
root = tempfile.mkdtemp(prefix="hf-drain-")
ranks = []
env = dict(
    {k: v for k, v in os.environ.items() if not k.startswith("HOLDFAST_")},
    HOLDFAST_DIR=root,
    HOLDFAST_LOG="off",
)


def tool(*arguments):
    return subprocess.run([TOOL, *arguments], env=env, capture_output=True, text=True, timeout=90)


def scenario():
    for r in range(7):
        ranks.append(
            subprocess.Popen(
                [TOOL, "serve"],
                stdout=subprocess.DEVNULL,
                env=dict(
                    env,
                    HOLDFAST_RANK=str(r),
                    HOLDFAST_SIZE="7",
                    HOLDFAST_NODE=f"n{r}",
                    HOLDFAST_ADDRESS="127.0.0.1",
                ),
            )
        )
    time.sleep(2)
    assert tool("put", "k", "1").returncode == 0
    if "--control" not in sys.argv:
        ranks[1].send_signal(signal.SIGSTOP)
        time.sleep(3)
    drain = tool("drain", "n1", "--timeout", "60")
    print((drain.stdout + drain.stderr).strip())
    if drain.returncode != 0:
        return None
    ranks[1].send_signal(signal.SIGCONT)
    time.sleep(8)
    held = sum(
        1 in [h["rank"] for h in json.loads(tool("locate", f"key/{i}", "--json").stdout)["holders"]]
        for i in range(30)
    )
    if held:
        return f"8 s after it was reported as drained, rank 1 holds {held} of 30 keys"


try:
    fault = scenario()
    code = 1 if fault else 0
    print(f"FAULT: {fault}" if fault else "no fault")
except Exception:
    traceback.print_exc()
    code = 2
for process in ranks:
    process.kill()
    process.wait()
shutil.rmtree(root, ignore_errors=True)
sys.exit(code)
