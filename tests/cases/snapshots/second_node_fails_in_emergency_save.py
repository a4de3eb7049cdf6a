"""A second node's rank is killed while the sealed store is saved, and the save lacks writes.

Ranks and a guest write all along, and the ranks' handlers call `_exit` after 4 s. In the control the
whole node is paused for 4 s from just before the seal.
"""

# Needs: slurm.

from sealed_save import set_down_under
from slurm import CONTROL

RANK = """
signal.signal(signal.SIGTERM, lambda *_: signal.setitimer(signal.ITIMER_REAL, 4))
signal.signal(signal.SIGALRM, lambda *_: os._exit(0))
store = holdfast.open(retry_for=30)
start(store)
while True: count(store), time.sleep(0.005)
"""
FAIL = """sleep 4; for id in $(ip netns pids n2); do
    grep -qs holdfast: /proc/$id/task/*/comm && kill -KILL $id; done"""
PAUSE = "sleep 2.5; all=$(ip netns pids n2); kill -STOP $all; sleep 4; kill -CONT $all"
set_down_under(
    RANK, 8, nodes=7, has_guest=True, write_seconds=1, meanwhile=PAUSE if CONTROL else FAIL
)
