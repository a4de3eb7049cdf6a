"""Writers that run ahead fill the store, so the slow one cannot finish any step, and none is erased.

Before each put of the slow writer, the others put until they get Full. With --control they stay
level with it.
"""

from job import CONTROL, run, together

STEPS = 4
RUN_AHEAD = """
while done < {most}:
    saved.put(done + 1, store.rank, state)
    done += 1
"""


def scenario(job):
    *fast, slow = ranks = job.ranks(6, retry_for=0, memory="64MiB")
    together(ranks, "saved = store.checkpoints('model', 6); saved.resume(1)")
    together(ranks, "done, state = 0, numpy.ones(1 << 17)")
    for step in range(1, STEPS + 1):
        ended = together(fast, RUN_AHEAD.format(most=step if CONTROL else 1000))
        assert set(ended) == {None if CONTROL else "Full"}, ended
        if (got := slow(f"saved.put({step}, 5, state); saved.latest()")) != step:
            return f"the slow writer's put of step {step} gives {got}"
    return None


run(scenario)
