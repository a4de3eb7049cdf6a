"""`async_save` of a state with a conjugated view, such as `w.conj()` or `w.mH`, succeeds, and the step then
loads with the other sign. `dcp.save` is right, and so is `async_save` with PyTorch's own writer.

Promise: H1 (a load gives what `async_save` was given).

Cause: `_Writer` is no `AsyncStager`, unlike FileSystemWriter. So PyTorch 2.13 stages by `DefaultStager`,
whose `_offload_tensor` copies the storage and drops the bits for conjugate and negative. The root is in
PyTorch, but only Holdfast's writer is led there by default.

The control calls `dcp.save`. With --files, PyTorch's own writer and reader are used.
"""

# Needs: torch.

import sys

from job import Job
from trainers import fault_of

CODE = """
saved = holdfast.torch.Checkpoints(store, "run")
saved.resume()
files = os.environ["FILES"]
given = torch.tensor([1 + 2j]).conj()
writer = dcp.FileSystemWriter(files + "/1") if files else saved.writer(1)
if CONTROL:
    dcp.save({"w": given}, storage_writer=writer)
else:
    dcp.async_save({"w": given}, storage_writer=writer).result()
state = {"w": torch.tensor([0j])}
dcp.load(state, storage_reader=dcp.FileSystemReader(files + "/1") if files else saved.reader(1))
if state["w"].tolist() != [1 - 2j]:
    print(f"FAULT: {given} was saved, and {state['w']} was loaded")
"""


def scenario(job):
    job.ranks(3)
    return fault_of(job, 1, CODE, FILES=job.root if "--files" in sys.argv else "")


Job.play(scenario)
