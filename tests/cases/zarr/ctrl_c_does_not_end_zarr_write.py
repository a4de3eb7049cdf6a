"""After Ctrl-C in a Zarr write during an outage, the process lives on for a minute or more.

The job's ranks are paused, and a guest writes an array. Ctrl-C raises KeyboardInterrupt, but the
process does not end: its calls go on for 60 s each, or for all of `retry_for`, and Python waits for them.

Promise: __init__.py and help(holdfast), "Ctrl-C ends every wait"; docs/api.md, "Ctrl-C ends the
retrying".
With --control the write is a plain put with the same `retry_for`.
Needs: NumPy, Zarr 3.1.
"""

# Needs: zarr.

import importlib.util
import signal
import subprocess
import sys
import time

from job import BUILD, CONTROL, run
from place import give_up

PROGRAM = f"""
import signal, sys
sys.path[:0] = {[BUILD + "/python"]}
signal.signal(signal.SIGINT, signal.default_int_handler)
import holdfast, numpy, zarr
store = holdfast.attach(retry_for=60)
array = zarr.create_array(store.zarr("out"), data=numpy.arange(1, 101), chunks=(10,))
print("ready", flush=True)
sys.stdin.readline()
{"store.put('key', b'value')" if CONTROL else "array[:] = 7"}
"""


def scenario(job):
    ranks = job.ranks(3)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    writer = subprocess.Popen([sys.executable, "-B", "-c", PROGRAM], env=job.quiet_env(), **pipes)
    job.all.append(writer)
    assert writer.stdout.readline() == b"ready\n"
    for rank in ranks:
        rank.pause()
    writer.stdin.close()
    time.sleep(2)
    assert writer.poll() is None
    writer.send_signal(signal.SIGINT)
    start = time.time()
    try:
        print("it ended with", writer.wait(20), f"after {time.time() - start:.1f} s")
    except subprocess.TimeoutExpired:
        return "the process still runs 20 s after Ctrl-C"


if not importlib.util.find_spec("zarr"):
    give_up("it needs Zarr")
run(scenario)
