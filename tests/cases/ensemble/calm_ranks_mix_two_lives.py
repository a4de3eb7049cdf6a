"""A member that other ranks take over, while no rank is down, gets a whole step with parts of
both lives.
"""

from procs import CONTROL, run

LOOK = "saved = store.checkpoints('member/7', 2); saved.latest()"


def scenario(job):
    ranks = job.ranks(4)
    a0, a1, b0, b1 = [job.guest() for _ in range(4)] if CONTROL else ranks
    a0.must(LOOK), a1.must(LOOK)
    a0.must("saved.put(1, 0, numpy.full(4, 1))")
    # a1 is stuck in its model, and the member's lease runs out. Two other ranks start it again.
    b0.must(LOOK), b1.must(LOOK)
    print(
        "the new life's puts:",
        [b(f"saved.put(1, {part}, numpy.full(4, 2))") for part, b in ((1, b1), (0, b0))],
    )
    print(
        "its next:",
        [b(f"saved.put(2, {part}, numpy.full(4, 2))") for part, b in ((1, b1), (0, b0))],
    )
    lives = a1("step = saved.latest(); step and [int(saved.get(step, part)[0]) for part in (0, 1)]")
    print("latest is", a1("step"), "with parts of the lives", lives)
    return lives and len(set(lives)) > 1 and f"the step to resume from mixes the lives {lives}"


run(scenario)
