"""After an `async_save`, a namedtuple or a torch.Size in the state is loaded as a plain tuple, so the
resumed program fails at `position.epoch`. `save` keeps the types, and so did the release's `async_save`.

Promise: H1 (a load gives what was saved).

Cause: `_Writer` now derives from `BlockingAsyncStager`, which rebuilds each tuple, list and dict as a plain one.

The control uses `save`.
"""

# Needs: torch.

from job import Job
from trainers import fault_of

CODE = """
import collections

Position = collections.namedtuple("Position", "epoch batch")
saved = holdfast.torch.Checkpoints(store, "run")
saved.resume()
state = {"position": Position(3, 7), "shape": torch.Size([2, 2])}
before = repr(state)
if CONTROL:
    dcp.save(state, storage_writer=saved.writer(1))
else:
    dcp.async_save(state, storage_writer=saved.writer(1)).result()
dcp.load(state, storage_reader=saved.reader(1))
if repr(state) != before:
    print(f"FAULT: {before} was loaded as {state}")
"""


def scenario(job):
    job.ranks(3)
    return fault_of(job, 1, CODE)


Job.play(scenario)
