"""`run --respawn` exits with 0, though a resume has lost a thin leaver's writes.

That rank's node has a directory of its own, and the ranks meet at a rendezvous. With --control all
share the launcher's.
"""

import socket
import sys
import tempfile

from compiled import job
from place import CONTROL, verdict

PROGRAM = """
import os, signal, sys, time, holdfast
if int(os.environ["HOLDFAST_RANK"]) // 3 == 1 and sys.argv[1]:
    os.environ["HOLDFAST_DIR"] = sys.argv[1]
store = holdfast.open()
is_first = os.environ["HOLDFAST_RESTARTS"] == "0"
while not os.path.exists(os.environ["HOLDFAST_SNAPSHOT_DIR"] + "/snapshot-000001"):
    time.sleep(0.02)
if store.rank == 5:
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

with tempfile.TemporaryDirectory() as folder, socket.socket() as free:
    free.bind(("127.0.0.1", 0))
    settings = {"storers": 2, "snapshot_dir": folder + "/saved", "snapshot_every": 5}
    settings |= {"rendezvous": f"127.0.0.1:{free.getsockname()[1]}", "secret": "s" * 32}
    free.close()
    options = ["--ranks-per-node=3", "--respawn"]
    own = "" if CONTROL else folder + "/n1"
    code, out, said = job(4, sys.executable, "-c", PROGRAM, own, options=options, **settings)
is_told = code == 1 and "may lack the last writes of 1 thin rank" in said
is_whole = (code, out.split()) == (0, ["True"])
verdict(not (is_told or is_whole) and f"the job ended with {code}, after {out!r}: {said}")
