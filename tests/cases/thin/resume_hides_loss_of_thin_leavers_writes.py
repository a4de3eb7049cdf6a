"""`run --respawn` exits with 0, though a resume has lost the writes of a thin rank that had left."""

import sys
import tempfile

from compiled import job
from place import verdict

# Thin rank 5 writes and leaves, before or after the first snapshot. Then all other ranks die.
# If their deaths are far apart, the launcher runs rank 5 again, which then repeats its write.
PROGRAM = """
import os, signal, sys, time, holdfast
store = holdfast.open()
def leave_if(moment):
    if store.rank == 5 and sys.argv[1] == moment:
        store.put("result", b"5")
        store.leave()
        sys.exit()
if os.environ["HOLDFAST_RESTARTS"] == "0":
    leave_if("before")
    while not os.path.exists(os.environ["HOLDFAST_SNAPSHOT_DIR"] + "/snapshot-000001"):
        time.sleep(0.02)
    leave_if("after")
    store.barrier("left")
    time.sleep(0.5)
    os.kill(os.getpid(), signal.SIGKILL)
if store.rank == 5:
    store.put("result", b"5")
    print("written again")
store.close()
"""


def run(moment):
    with tempfile.TemporaryDirectory() as folder:
        settings = {"storers": 2, "snapshot_dir": folder, "snapshot_every": 5}
        options = ["--ranks-per-node=3", "--respawn"]
        code, out, said = job(4, sys.executable, "-c", PROGRAM, moment, options=options, **settings)
    return code, out, said


code, out, said = run("after")
is_told = code == 1 and "may lack the last writes of 1 thin rank" in said
if not is_told and (code, out) != (0, "written again\n"):
    verdict(f"with the write lost, the job ended with {code}: {said}")
print("the loss was reported" if is_told else "the rank ran again, so there was no loss to report")
code, _, said = run("before")
verdict(f"with the write saved, the job ended with {code}: {said}" if code != 0 else None)
