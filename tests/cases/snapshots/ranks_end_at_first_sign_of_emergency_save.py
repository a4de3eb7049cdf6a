"""Untraced ranks end themselves at the first sign of Slurm's own signal, and take their copies along.

Each installs a handler after `open`. Half call `_exit` in it, and half when `pause` returns. In the
control Slurm signals only the tasks.
"""

# Needs: slurm.

from sealed_save import set_down_at_site
from slurm import CONTROL

RANK = """
store = holdfast.open(retry_for=30)
signal.signal(signal.SIGTERM, lambda *_: store.rank % 2 and os._exit(0))
count(store), start(store), signal.pause(), os._exit(0)
"""
settings = [] if CONTROL else ["ProctrackType=proctrack/linuxproc"]
set_down_at_site(RANK, allows_ptrace=False, settings=settings)
