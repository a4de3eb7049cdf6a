"""After a warning that their tasks passed on, ranks take its hold for that of Slurm's own signal.

Their handlers then call `_exit` before a slow task traces them. The control has no warning.
"""

# Needs: slurm.

from sealed_save import set_down_with_tasks
from slurm import CONTROL

RANK = f"""
signal.signal(signal.SIGTERM, lambda *_: None)
store = holdfast.open(retry_for=30)
count(store)
if not {CONTROL}:
    os.kill(int(os.environ["HOLDFAST_LAUNCH_TASK"]), signal.SIGTERM), signal.pause(), time.sleep(4)
signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
start(store), time.sleep(300)
"""
set_down_with_tasks(RANK, are_slow=True)
