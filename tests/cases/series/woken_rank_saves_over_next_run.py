"""A woken rank of a dead run recovers by itself, and saves its old data as the series' newest."""

# Three nodes. Rank 2 waits in `close` and its node hangs; the other two are killed. The job is run
# again as the manual says, with a new HOLDFAST_DIR, and closes well. Then the hung node wakes.
# In the control it is killed instead.

import signal
import time

from saving import CONTROL, main, until

FIRST = """
import holdfast, time
store = holdfast.open()
if store.rank == 0: store.put("step", b"1")
store.barrier("stored")
print("STORED")
if store.rank != 2: time.sleep(100)
store.close()
"""
SECOND = """
import holdfast
with holdfast.open() as store:
    if store.rank == 0: store.put("step", b"2")
"""


def scenario(place):
    first = place.ranks(3, place.python(FIRST), **place.saving())
    until(lambda: all("STORED" in rank.output() for rank in first), "the first run")
    time.sleep(1)
    first[2].send_signal(signal.SIGSTOP)
    for rank in first[:2]:
        rank.kill(), rank.wait()
    second = place.ranks(
        3, place.python(SECOND), **place.saving(dir=place.dir + "-2", snapshot_every=3600)
    )
    assert [rank.wait(60) for rank in second] == [0, 0, 0]
    print("after the second run:", place.listing())
    first[2].send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
    print(first[2].wait(60), first[2].output(), place.listing())
    place.dir += "-3"
    if (found := place.next_run_reads("step")) != [b"2"]:
        return f"the third run reads {found}: all of the second run, which closed well, is gone"


main(scenario)
