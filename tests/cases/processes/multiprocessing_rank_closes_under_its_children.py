"""A rank that multiprocessing started closes the job while its own child processes still work as
guests, and exits with 0.

Python waits for such children before it exits. With --control the rank is the main process.
"""

import subprocess
import sys

from job import BUILD, CONTROL, run

PROGRAM = f"""
import holdfast, multiprocessing, sys, time
def worker(attached):
    with holdfast.attach() as guest:
        attached.set()
        time.sleep(1)
        guest.put("result", b"42")
        print("stored")
def rank():
    store = holdfast.open()
    attached = multiprocessing.Event()
    multiprocessing.Process(target=worker, args=[attached]).start()
    attached.wait()
if {CONTROL}:
    rank()
else:
    process = multiprocessing.Process(target=rank)
    process.start()
    process.join()
    sys.exit(process.exitcode)
"""


def scenario(job):
    done = subprocess.run(
        [sys.executable, "-B", "-c", PROGRAM],
        env=dict(job.quiet_env(rank=0, size=1), PYTHONPATH=BUILD + "/python"),
        capture_output=True,
        text=True,
        timeout=30,
    )
    print(done.returncode, done.stdout, done.stderr[-250:])
    assert "stored" in done.stdout or "Closed" in done.stderr
    return "stored" not in done.stdout and f"the worker got Closed; exit code {done.returncode}"


run(scenario)
