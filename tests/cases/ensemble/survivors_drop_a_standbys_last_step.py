"""Without resume(), all puts of a restart's last step succeed and the step is not saved, if the
survivors read no part, one had put that step before, and the successor is a standby that has polled.
With --control it has not polled.
"""

# Expected to fail: bug 688.

from procs import CONTROL, run, together


def scenario(job):
    first, second, hung, standby = ranks = job.ranks(4)
    together(ranks, "saved = store.checkpoints('model', 3)")
    together(ranks[:3], "saved.latest()")
    for part, rank in enumerate(ranks[:3]):
        rank.must(f"saved.put(1, {part}, [1])")
    for _ in range(0 if CONTROL else 3):
        standby("saved.latest()")
    second.must("saved.put(2, 1, [1])")
    life = first, second, standby
    assert together(life, "saved.latest()") == [1] * 3
    answers = [rank(f"saved.put(2, {part}, [2])") for part, rank in enumerate(life)]
    print(answers, latest := hung("store.checkpoints('model', 3, keep=0).latest()"))
    return latest != 2 and answers == [None] * 3 and f"all puts succeed, and latest is {latest}"


run(scenario)
