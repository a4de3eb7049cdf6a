"""Ranks that take a member over before its first put, while no rank is down, get a whole step
with parts of both lives.
"""

from procs import CONTROL, run

LOOK = "saved = store.checkpoints('member/7', 2); saved.latest()"
READ = """
saved = store.checkpoints('member/7', 2, keep=0)
step = saved.latest()
[int(saved.get(step, part)[0]) for part in (0, 1)] if step else []
"""


def scenario(job):
    ranks = job.ranks(4)
    a0, a1, b0, b1 = [job.guest() for _ in range(4)] if CONTROL else ranks
    a0.must(LOOK), a1.must(LOOK)
    # The first life is stuck in its first cycle. Two other ranks start the member again.
    b0.must(LOOK), b1.must(LOOK)
    answers = [a0("saved.put(1, 0, numpy.full(4, 1))"), b1("saved.put(1, 1, numpy.full(4, 2))")]
    assert set(answers) <= {None, "Conflict"}, answers
    lives = a1(READ)
    assert isinstance(lives, list), lives
    print("the puts give", answers, "and the latest step has parts of the lives", lives)
    return len(set(lives)) > 1 and f"the step to resume from mixes the lives {lives}"


run(scenario)
