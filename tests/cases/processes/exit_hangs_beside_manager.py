"""A Python store that ends at exit hangs for ever if a multiprocessing.Manager was made before it.

Forms: a guest, and ranks, that multiprocessing started; a parent rank with child ranks.
--control makes the manager after the store.
"""

import os
import signal
import subprocess
import sys

from job import BUILD, CONTROL, run

PROGRAM = f"""
import holdfast, multiprocessing, sys
def work(start):
    global manager, store
    if not {CONTROL}:
        manager = multiprocessing.Manager()
    store = start()
    if {CONTROL}:
        manager = multiprocessing.Manager()
    manager.dict()["count"] = store.add("count")
def rank(number):
    work(lambda: holdfast.open(rank=number, size=3))
form = sys.argv[1]
if form == "guest":
    multiprocessing.Process(target=work, args=[holdfast.attach]).start()
elif form == "children":
    for number in range(3):
        multiprocessing.Process(target=rank, args=[number]).start()
else:
    for number in 1, 2:
        multiprocessing.Process(target=lambda: holdfast.open(rank=number, size=3).add("count")).start()
    rank(0)
"""


def scenario(job):
    job.ranks(3)
    hung = []
    for form in ("guest", "children", "parent"):
        folder = job.dir if form == "guest" else f"{job.root}/{form}"
        program = subprocess.Popen(
            [sys.executable, "-B", "-c", PROGRAM, form],
            env=dict(job.quiet_env(dir=folder), PYTHONPATH=BUILD + "/python"),
            start_new_session=True,
        )
        try:
            assert program.wait(10) == 0
        except subprocess.TimeoutExpired:
            os.killpg(program.pid, signal.SIGKILL)
            hung.append(form)
    return hung and f"the program had not ended after 10 s: {hung}"


run(scenario)
