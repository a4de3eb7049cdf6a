"""`dcp.save` waits for a slow trainer while a reset takes some of the other's shards. The save then returns
normally in both trainers, after the reset, but its step does not exist.

Promise: H1 and K1 (a save that succeeds has saved its step). `put_across_reset_is_dropped_with_ok` demands
the same of a model of one part.

Cause: `CheckpointWriter::make_whole` finds the loss and drops the save, or the save's tally is gone, and
`finish` returns OK as the life is the same. `_Writer.finish` in torch_checkpoints.py, whose put is the
step's last, never checks that the step became whole.

With --control no range loses all its holders.
"""

# Needs: torch.

import threading

from job import CONTROL, Job
from losing import lose_and_reset
from place import until
from trainers import fault_of

CODE = """
import time
root = os.environ["ROOT"]
saved = holdfast.torch.Checkpoints(store, "run-7")
saved.resume()

class Slow(dcp.DefaultSavePlanner):
    def resolve_data(self, item):
        while rank == 1 and not os.path.exists(root + "/go"):
            time.sleep(0.05)
        return super().resolve_data(item)

state = {f"w{rank}": torch.ones(24 << 20 if rank == 0 else 4)}  # Chunks in every range.
error = error_of(dcp.save, state, storage_writer=saved.writer(1), planner=Slow())
print("the save's error, and the steps:", error, steps := saved.steps())
if error is None and 1 not in steps:
    print("FAULT: the save of step 1 succeeded after the reset, and there is no such step")
"""


def scenario(job):
    ranks = job.ranks(8, copies=3)
    dead = job.holders("key")[: 2 if CONTROL else 3]

    def operate():
        try:
            until(lambda: sum(r.mib() for r in ranks) > before + 260, "a part", 100)
            threading.Event().wait(3)
            lose_and_reset(job, ranks, dead)
        finally:
            open(job.root + "/go", "w").close()

    before = sum(r.mib() for r in ranks)
    threading.Thread(target=operate, daemon=True).start()
    return fault_of(job, 2, CODE, ROOT=job.root)


Job.play(scenario)
