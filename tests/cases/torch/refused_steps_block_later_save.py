"""Two trainers give different steps once, 1 and 3, and are refused. They go on to the next step, as the manual
says. Their save of step 3 then waits out `retry_for`, and fails with Unavailable. The release saved it.

Promise: H1, and docs/pytorch.md ("After a save has failed, either go on to the next step or call resume").

Cause: `prepare_global_plan` no longer compares the steps. `finish` does, when the parts are already stored.

In the control both give step 1.
"""

# Needs: torch.

from job import Job
from trainers import fault_of

CODE = """
saved = holdfast.torch.Checkpoints(holdfast.attach(retry_for=3), "run")
saved.resume()
state = {f"of{rank}": torch.ones(2)}
refusal = error_of(dcp.save, state, storage_writer=saved.writer(1 if CONTROL else 1 + 2 * rank))
assert bool(refusal) != CONTROL, refusal
for step in 2, 3:
    if error := error_of(dcp.save, state, storage_writer=saved.writer(step)):
        print(f"FAULT: the save of step {step} failed with {error}")
"""


def scenario(job):
    job.ranks(3)
    return fault_of(job, 2, CODE)


Job.play(scenario)
