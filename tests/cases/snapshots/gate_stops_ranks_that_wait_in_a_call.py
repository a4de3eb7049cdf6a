"""Slurm's own signal finds untraced ranks in a call, and the gate stops them with the thread.

The program has a handler, and waits for a key. In the control it sleeps.
"""

# Needs: slurm.

from sealed_save import set_down_at_site
from slurm import CONTROL

RANK = f"""
signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
store = holdfast.open(retry_for=30)
count(store), start(store), time.sleep(300) if {CONTROL} else store.wait("never", timeout=300)
"""
set_down_at_site(RANK, allows_ptrace=False, settings=["ProctrackType=proctrack/linuxproc"])
