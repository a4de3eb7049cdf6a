"""A save succeeds, but the step can never be loaded, if a tensor's type is not the one in PyTorch's
metadata. That happens with a planner that saves in half precision by `transform_object`, and with
the stock planner if it caches plans and the model's type changes. PyTorch's own reader loads both.

Promise: H1 and K1 (a saved step can be loaded).

Cause (read, and the message agrees): `_Reader._read` in torch_checkpoints.py asks for the type in the
metadata, and `get_field` refuses to convert. `_Writer.write_data` stores whatever the planner gives.

In the control the types stay as they were. With --files, PyTorch's own writer and reader are used.
"""

# Needs: torch.

import sys

from job import Job
from trainers import fault_of

CODE = """
saved = holdfast.torch.Checkpoints(store, "run")
saved.resume()
files = os.environ["FILES"]
smaller = torch.float32 if CONTROL else torch.bfloat16

def check(what, step, tensor, planner):
    writer = dcp.FileSystemWriter(f"{files}/{step}") if files else saved.writer(step)
    if error := error_of(dcp.save, {"w": tensor}, storage_writer=writer, planner=planner):
        return print(f"FAULT: {what}, the save of step {step} was refused with {error}")
    reader = dcp.FileSystemReader(f"{files}/{step}") if files else saved.reader(step)
    error = error_of(dcp.load, state := {"w": torch.zeros_like(tensor)}, storage_reader=reader)
    if error or not state["w"].equal(tensor):
        print(f"FAULT: {what}, step {step} was saved, but its load gave {error or state}")

class Halving(dcp.DefaultSavePlanner):
    def transform_object(self, item, tensor):
        return tensor.to(smaller)

check("with a planner that casts", 1, torch.ones(8), Halving())
for step, dtype in (2, torch.float32), (3, smaller):
    planner = dcp.DefaultSavePlanner(enable_plan_caching=True)
    check("with cached plans", step, torch.ones(8, dtype=dtype), planner)
"""


def scenario(job):
    job.ranks(3)
    return fault_of(job, 1, CODE, FILES=job.root if "--files" in sys.argv else "")


Job.play(scenario)
