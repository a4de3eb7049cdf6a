"""A second node's rank is killed while the sealed store is saved, and the save lacks writes.

Ranks and a guest write all along, and the ranks' handlers call `_exit`. In the control that rank is
paused for 4 s from just before the seal.
"""

# Needs: slurm.

from sealed_save import set_down_under
from slurm import CONTROL

RANK = """
signal.signal(signal.SIGTERM, lambda *_: signal.setitimer(signal.ITIMER_REAL, 4))
signal.signal(signal.SIGALRM, lambda *_: os._exit(0))
store = holdfast.open(retry_for=30)
pathlib.Path(f"pid-{store.rank}").write_text(str(os.getpid()))
start(store)
while True: count(store), time.sleep(0.005)
"""
KILL = "sleep 4; kill -KILL $(cat pid-2)"
PAUSE = "sleep 2.5; kill -STOP $(cat pid-2); sleep 4; kill -CONT $(cat pid-2)"
set_down_under(
    RANK, 8, nodes=7, has_guest=True, write_seconds=3, meanwhile=PAUSE if CONTROL else KILL
)
