"""In a multiprocessing child the store is closed while the rank's threads still work; they get
Closed, and all exit with 0.
"""

import subprocess
import sys

from job import BUILD, CONTROL, run

PROGRAM = """
import multiprocessing, sys, threading, time, holdfast

def work(store):
    for step in range(10):
        time.sleep(0.1)
        store.add("steps")
    print("done", flush=True)

def rank(number):
    store = holdfast.open(rank=number, size=3)
    threading.Thread(target=work, args=(store,)).start()  # No daemon: Python waits for it.

if sys.argv[1] == "all":
    ranks = [multiprocessing.Process(target=rank, args=(number,)) for number in range(3)]
    for each in ranks: each.start()
    for each in ranks: each.join()
    sys.exit(max(each.exitcode for each in ranks))
rank(int(sys.argv[1]))
"""


def scenario(job):
    env = dict(job.quiet_env(), PYTHONPATH=BUILD + "/python")
    started = [
        subprocess.Popen(
            [sys.executable, "-B", "-c", PROGRAM, which],
            env=env,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        for which in (("0", "1", "2") if CONTROL else ("all",))
    ]
    out = "".join(each.communicate(timeout=40)[0] for each in started)
    print(
        f"{out.count('done')} of 3 threads finished, {out.count('errors.Closed')} got Closed; exit codes",
        [p.returncode for p in started],
    )
    assert out.count("done") == 3 or "errors.Closed" in out, out
    return out.count("done") < 3 and "the store was closed under the rank's own threads"


run(scenario)
