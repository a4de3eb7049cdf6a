"""A write that the sealed store refuses does not return until the emergency save has ended.

The save takes 8 s, and in the control no time. A call has 2 s, and 1 s more for a crowded machine.
"""

# Needs: slurm.

from sealed_save import set_down_under
from slurm import CONTROL

RANK = """
import threading
def watch():
    while time.monotonic() < began + 3: time.sleep(0.1)
    pathlib.Path("late").touch()
store = holdfast.open()
start(store)
began = time.monotonic()
threading.Thread(target=watch, daemon=True).start()
while True:
    try: count(store)
    except holdfast.Error: pass
    began = time.monotonic()
    time.sleep(0.005)
"""
set_down_under(RANK, 6, write_seconds=0 if CONTROL else 8)
