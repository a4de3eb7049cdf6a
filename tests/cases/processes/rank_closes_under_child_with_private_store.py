"""A Python rank closes the job under its guest child, if that child has a private store too.

The rank is the main process, and ends without close. --control gives the child no private store.
"""

import subprocess
import sys

from job import BUILD, CONTROL, run

PROGRAM = f"""
import holdfast, multiprocessing, sys, time
def worker(ready):
    if not {CONTROL}:
        scratch = holdfast.open(dir=sys.argv[1], rank=0, size=1)
    with holdfast.attach() as guest:
        ready.set()
        time.sleep(2)
        try:
            guest.put("result", b"42")
            print("stored")
        except holdfast.Error as error:
            print(type(error).__name__)
ready = multiprocessing.Event()
multiprocessing.Process(target=worker, args=[ready]).start()
store = holdfast.open(rank=0, size=1)
ready.wait()
"""


def scenario(job):
    done = subprocess.run(
        [sys.executable, "-B", "-c", PROGRAM, job.root + "/scratch"],
        env=dict(job.quiet_env(), PYTHONPATH=BUILD + "/python"),
        stdout=subprocess.PIPE,
        text=True,
        timeout=40,
    )
    assert done.stdout
    return (
        "stored" not in done.stdout
        and f"the child got {done.stdout.strip()}; exit code {done.returncode}"
    )


run(scenario)
