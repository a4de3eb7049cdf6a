"""Rank 0 dies in `open`, and its launcher calls the start off before the heir has noticed."""

# The others are paused for 3 s, as in a job of 6,000 ranks they poll that seldom. In the control
# they are not.

from saving import CONTROL, main

MODEL = f"""
import holdfast, os, signal, subprocess, threading, time
rank, began = int(os.environ["HOLDFAST_RANK"]), os.stat(os.environ["ROOT"] + "/began").st_mtime
def at(seconds, what): threading.Timer(began + seconds - time.time(), what).start()
def pause():
    subprocess.Popen(["sh", "-c", f"sleep 3.5; kill -CONT {{os.getpid()}}"])
    os.kill(os.getpid(), signal.SIGSTOP)
if rank == 0: at(4.5, lambda: os.kill(os.getpid(), 9))
elif rank == 5: time.sleep(6)
elif not {CONTROL}: at(4, pause)
with holdfast.open(retry_for=30) as store:
    store.put(f"k{{rank}}", b"v")
    print("STORED")
"""


def scenario(place):
    place.touch("began")
    job = place.run(6, MODEL)
    job.wait(50)
    return job.output().count("STORED") != 5 and job.output()[-300:]


main(scenario)
