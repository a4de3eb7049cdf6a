"""A multiprocessing child that ends with sys.exit(0) still closes the store under its threads;
they get Closed, and all exit with 0.
"""

import subprocess
import sys

from job import BUILD, CONTROL, run

PROGRAM = f"""
import multiprocessing, sys, threading, time, holdfast
def work(store):
    for step in range(10):
        time.sleep(0.1)
        store.add("steps")
    print("done", flush=True)
def rank(number):
    store = holdfast.open(rank=number, size=3)
    threading.Thread(target=work, args=(store,)).start()  # No daemon: Python waits for it.
    {"return" if CONTROL else "sys.exit(0)"}
ranks = [multiprocessing.Process(target=rank, args=(number,)) for number in range(3)]
for each in ranks: each.start()
for each in ranks: each.join()
sys.exit(max(each.exitcode for each in ranks))
"""


def scenario(job):
    done = subprocess.run(
        [sys.executable, "-B", "-c", PROGRAM],
        env=dict(job.quiet_env(), PYTHONPATH=BUILD + "/python"),
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        timeout=40,
    )
    out = done.stdout
    print(f"{out.count('done')} of 3 threads finished; exit code {done.returncode}")
    assert out.count("done") == 3 or "Closed" in out, out
    return out.count("done") < 3 and "the store was closed under the rank's own threads"


run(scenario)
