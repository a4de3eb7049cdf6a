"""A planner leaves out an item of its plan, or gives a smaller tensor than its metadata says. The save
succeeds, cannot be loaded, and pushes out a good step. A load also broadcasts a piece over a larger target.

In the control the planners keep to their plans.
"""

# Needs: torch.

from job import Job
from trainers import fault_of

CODE = """
import dataclasses

class Omitting(dcp.DefaultSavePlanner):
    def finish_plan(self, plan):
        return plan if CONTROL else dataclasses.replace(plan, items=plan.items[1:])

class Shrinking(dcp.DefaultSavePlanner):
    def transform_object(self, item, value):
        return super().transform_object(item, value if CONTROL or not torch.is_tensor(value) else value[:1])

class Widening(dcp.DefaultLoadPlanner):
    def resolve_tensor(self, item):
        return torch.zeros((4,) if CONTROL else (2, 4), dtype=torch.float64)

saved = holdfast.torch.Checkpoints(store, "run", keep=1)
saved.resume()
tensor_first, bytes_first = {"w": torch.ones(4), "n": 1}, {"n": 1, "w": torch.ones(4)}
dcp.save(tensor_first, storage_writer=saved.writer(1))
saves = (tensor_first, Omitting()), (bytes_first, Omitting()), (tensor_first, Shrinking())
for step, (state, planner) in enumerate(saves, 2):
    error_of(dcp.save, state, storage_writer=saved.writer(step), planner=planner)
    last = saved.steps()[-1]
    error = error_of(dcp.load, loaded := {"w": torch.zeros(4), "n": 0}, storage_reader=saved.reader(last))
    if error or loaded["n"] != 1 or not loaded["w"].equal(torch.ones(4)):
        print(f"FAULT: the only step, {last}, loads as {error or loaded}")

dcp.save(tensor_first, storage_writer=saved.writer(9))
if not error_of(dcp.load, tensor_first, storage_reader=saved.reader(9), planner=Widening()) and not CONTROL:
    print("FAULT: a piece of 4 elements was loaded into a target of 8")
"""


def scenario(job):
    job.ranks(3)
    return fault_of(job, 1, CODE)


Job.play(scenario)
