"""The wait for a series' silent store uses up the next job's HOLDFAST_TIMEOUT, so no run starts."""

# In the control that store is killed, and not paused.

import signal

from saving import CONTROL, main, until

JOB = """
import holdfast, os, time
with holdfast.open() as store:
    print("OPEN")
    if os.environ["HOLDFAST_DIR"].endswith("silent"): time.sleep(100)
"""


def scenario(place):
    first = place.ranks(3, place.python(JOB), **place.saving(dir=place.root + "/silent"))
    until(lambda: all("OPEN" in rank.output() for rank in first), "the first job")
    for rank in first:
        rank.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    ranks = place.ranks(3, place.python(JOB), **place.saving(timeout=5, snapshot_every=1800))
    return any([rank.wait(30) for rank in ranks]) and ranks[0].output().splitlines()[-1]


main(scenario)
