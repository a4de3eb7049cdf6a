"""A checkpoint writer that is one step ahead gets Full, though the store has room for four more steps.

Sixteen ranks save steps of 16 parts of 4 MiB, and keep two. The store holds over six such steps. With two
whole steps stored, rank 0 puts its part of the third, and then that of the fourth, which waits and ends Full.

Promise: checkpoints.h and docs/checkpoints.md (a writer that runs ahead gets Full only so as not to
take the room that slower writers need), and docs/api.md (Full means that the memory budget is used
up).
The control keeps whole copies, with budgets that hold as many steps.
"""

import time

from job import together
from lab import CONTROL, MiB, run, say

RANKS = 16
PUT = "saved.put({}, store.rank, numpy.random.random(1 << 19))"


def scenario(job):
    ranks = job.launch(
        RANKS,
        retry_for=5,
        **({"copies": 4, "memory": "130MiB"} if CONTROL else {"memory": "52MiB"}),
    )
    begin = f"import numpy; saved = store.checkpoints('model', parts={RANKS}, keep=2); saved.resume_all()"
    assert together(ranks, begin) == [None] * RANKS
    for step in 1, 2:
        assert together(ranks, PUT.format(step)) == [None] * RANKS
    time.sleep(1)
    memory = job.status()["memory"]
    step_bytes = memory["used_bytes"] / 2
    free_steps = (memory["budget_bytes"] * 0.8 - memory["used_bytes"]) / step_bytes
    say(f"a step takes {step_bytes / MiB:.0f} MiB, and {free_steps:.1f} more fit")
    assert free_steps > 4
    ranks[0].must(PUT.format(3))
    if (got := ranks[0](PUT.format(4))) == "Full":
        return f"a lead of one step ended Full, with room for {free_steps:.1f} more steps"
    assert got is None, got


if __name__ == "__main__":
    run(scenario)
