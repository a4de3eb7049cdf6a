"""After a resume, `run --respawn` does not run a thin rank again whose writes the snapshot lacks.

It exits with 1. With --control that rank is a storer, which is run again.
"""

# Expected to fail in some runs: bug 5413.

import sys
import tempfile

from compiled import job
from place import CONTROL, verdict

PROGRAM = """
import os, signal, sys, time, holdfast
store = holdfast.open()
is_first = os.environ["HOLDFAST_RESTARTS"] == "0"
while not os.path.exists(os.environ["HOLDFAST_SNAPSHOT_DIR"] + "/snapshot-000001"):
    time.sleep(0.02)
if store.rank == int(sys.argv[1]):
    store.put("result", b"done")
    store.leave()
    sys.exit()
store.barrier("left")
if is_first:
    time.sleep(0.5)
    os.kill(os.getpid(), signal.SIGKILL)
if store.rank == 0:
    print(store.get("result") is not None)
store.close()
"""

with tempfile.TemporaryDirectory() as folder:
    settings = {"storers": 2, "snapshot_dir": folder, "snapshot_every": 5}
    options = ["--ranks-per-node=3", "--respawn"]
    leaver = "4" if CONTROL else "5"
    code, out, said = job(4, sys.executable, "-c", PROGRAM, leaver, options=options, **settings)
verdict(
    (code, out.split()) != (0, ["True"]) and f"the job ended with {code}, after {out!r}: {said}"
)
