"""`async_save` succeeds, but a DTensor of no dimensions (such as a learnt temperature) is stored with the
value that the training gave it after the call had returned. So is a BytesIO. The step mixes two states.

Promise: H1 and K1 (a step is what was saved). The release stored the right values.

Cause: `_Writer` now derives from `BlockingAsyncStager`, whose `_create_cpu_state_dict` returns both
objects themselves. The default stager copied them.

In the control the training waits for the save before it goes on.
"""

# Needs: torch.

from job import Job
from trainers import fault_of

CODE = """
import io, threading
from torch.distributed.tensor import Replicate, distribute_tensor, init_device_mesh

class Late(dcp.DefaultSavePlanner):
    def create_local_plan(self):
        assert has_trained.wait(60)
        return super().create_local_plan()

dist.init_process_group("gloo", "file://" + os.environ["MEETING"], rank=0, world_size=1)
mesh, has_trained = init_device_mesh("cpu", (1,)), threading.Event()
saved = holdfast.torch.Checkpoints(store, "run")
saved.resume()
state = {
    "weights": distribute_tensor(torch.ones(1), mesh, [Replicate()]),
    "temperature": distribute_tensor(torch.tensor(1.0), mesh, [Replicate()]),
    "loader": io.BytesIO(b"1"),
}
saving = dcp.async_save(state, storage_writer=saved.writer(1), planner=Late())
if CONTROL:
    has_trained.set()
    saving.result()
state["weights"] += 1
state["temperature"] += 1
state["loader"].write(b"2")
has_trained.set()
saving.result()
dcp.load(state, storage_reader=saved.reader(1))
found = {name: float(each.getvalue() if name == "loader" else each.to_local()) for name, each in state.items()}
if {*found.values()} != {1}:
    print(f"FAULT: all were 1 at the save, but the step has {found}")
"""


def scenario(job):
    job.ranks(3)
    return fault_of(job, 1, CODE)


Job.play(scenario)
