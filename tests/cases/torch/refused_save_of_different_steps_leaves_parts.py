"""Two trainers give different steps, and are refused. A later save of either step then succeeds, but has a
shard of the refused one, or the later steps cannot be saved.

In the control they give the same step.
"""

# Needs: torch.

from job import Job
from trainers import fault_of

CODE = """
saved = holdfast.torch.Checkpoints(store, "run")
saved.resume()
state_of = lambda value: {f"shard{rank}": torch.full((4,), value)}
refusal = error_of(dcp.save, state_of(-1), storage_writer=saved.writer(1 if CONTROL else 1 + rank))
if not CONTROL and not refusal:
    print("FAULT: a save of different steps succeeded")
for step in 1, 2, 3:
    if error := error_of(dcp.save, state_of(step), storage_writer=saved.writer(step)):
        print("FAULT:" if step == 3 else "refused:", step, error)
        continue
    dcp.load(state := state_of(0), storage_reader=saved.reader(step))
    if (value := state[f"shard{rank}"][0].item()) != step:
        print(f"FAULT: step {step} loads as {value}")
"""


def scenario(job):
    job.ranks(3)
    return fault_of(job, 2, CODE, HOLDFAST_RETRY_FOR="3")


Job.play(scenario)
