"""`run --respawn` exits with 0, though a resume has lost the writes of a thin rank that had exited.

That rank ends by `_exit`, and so leaves no mark. In the control it calls `leave` first.
"""

import sys
import tempfile

from compiled import job
from place import CONTROL, verdict

PROGRAM = f"""
import os, signal, time, holdfast
store = holdfast.open(retry_for=30)
if os.environ["HOLDFAST_RESTARTS"] == "0":
    while not os.path.exists(os.environ["HOLDFAST_SNAPSHOT_DIR"] + "/snapshot-000001"):
        time.sleep(0.02)
    if store.rank == 5:
        store.put("result", b"5")
        if {CONTROL}: store.leave()
        os._exit(0)
    store.wait_version("result", timeout=30)
    time.sleep(1)
    os.kill(os.getpid(), signal.SIGKILL)
if store.rank == 5: store.put("result", b"5")
store.barrier("resumed")
print("FINDS", "result" in store, flush=True)
store.close()
"""

with tempfile.TemporaryDirectory() as folder:
    settings = {"storers": 2, "snapshot_dir": folder, "snapshot_every": 5}
    options = ["--ranks-per-node=3", "--respawn"]
    code, output, said = job(4, sys.executable, "-c", PROGRAM, options=options, **settings)
print(output, said)
verdict(code == 0 and "FINDS False" in output and "the job lost that write, and succeeded")
