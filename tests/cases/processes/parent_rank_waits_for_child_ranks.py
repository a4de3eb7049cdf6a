"""A Python rank that never calls close hangs at exit if its child processes are ranks too."""

import os
import signal
import subprocess
import sys

from job import BUILD, CONTROL, run

PROGRAM = f"""
import holdfast, multiprocessing, sys, threading, time
def rank(number):
    store = holdfast.open(rank=number, size=3)
    store.put("key", b"")
    return store
def worker():
    time.sleep(1)
    print(holdfast.attach().add("count"))
def parent():
    for number in 1, 2:
        multiprocessing.Process(target=rank, args=[number]).start()
    guest = multiprocessing.Process(target=worker)
    guest.start()
    store = rank(0)
    if {CONTROL}:
        guest.join()
        store.close()
    if sys.argv[1] == "thread":
        threading.Timer(1.5, print).start()
if sys.argv[1] == "main":
    parent()
else:
    multiprocessing.Process(target=parent).start()
"""


def scenario(job):
    for place in ("main", "child", "thread"):
        program = subprocess.Popen(
            [sys.executable, "-B", "-c", PROGRAM, place],
            env=dict(job.quiet_env(dir=f"{job.root}/{place}"), PYTHONPATH=BUILD + "/python"),
            stdout=subprocess.PIPE,
            start_new_session=True,
        )
        try:
            out = program.communicate(timeout=20)[0]
        except subprocess.TimeoutExpired:
            os.killpg(program.pid, signal.SIGKILL)
            return f"{place}: the job has not ended after 20 s"
        if out.split() != [b"1"]:
            return f"{place}: the job closed under its guest"


run(scenario)
