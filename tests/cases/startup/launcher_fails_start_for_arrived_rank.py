"""Under `run` and `launch`, a rank that dies while it waits in `open` fails the whole start."""

# In the control rank 3 does die just after it.

from saving import CONTROL, main

MODEL = f"""
import holdfast, os, threading, time
rank, die = int(os.environ["HOLDFAST_RANK"]), lambda: os.kill(os.getpid(), 9)
if rank == 5: time.sleep(5)
if rank == 3 and not {CONTROL}: threading.Timer(3, die).start()
with holdfast.open(retry_for=30) as store:
    if rank == 3: die()
    store.put(f"k{{rank}}", b"v")
    print("STORED")
"""


def scenario(place):
    job = place.run(6, MODEL)
    job.wait(50)
    return job.output().count("STORED") != 5 and job.output()[-300:]


main(scenario)
