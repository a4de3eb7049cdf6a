"""Slurm signals the ranks itself, and their handlers call `_exit` before the tasks can guard them.

The handler is `_exit` itself. In the control Slurm signals only the tasks.
"""

# Needs: slurm.
# Expected to fail in some runs: bug 3842.

from sealed_save import WRITES_ONCE, set_down_under
from slurm import CONTROL

HANDLER = """
import ctypes
libc = ctypes.CDLL(None)
libc.signal(signal.SIGTERM, libc._exit)
"""
settings = [] if CONTROL else ["ProctrackType=proctrack/linuxproc"]
set_down_under(HANDLER + WRITES_ONCE, 6, settings=settings)
