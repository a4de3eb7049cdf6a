"""If no old writer is dead, `latest` gives one restart's processes different steps."""

# Expected to fail: bug 88.

from procs import CONTROL, run, together


def start(life):
    return "saved = store.checkpoints('m', 2); saved." + (
        f"resume({life})" if CONTROL else "latest()"
    )


def scenario(job):
    job.ranks(3)
    old, new = ([job.guest(), job.guest()] for _ in range(2))
    assert together(old, start(1)) == [None, None]
    old[0].must("saved.put(1, 0, [1]); saved.put(2, 0, [1])")
    old[1].must("saved.put(1, 1, [1])")
    steps = [new[0](start(2))]
    print("the late put:", old[1]("saved.put(2, 1, [1])") or "acknowledged")
    steps.append(new[1](start(2)))
    assert set(steps) <= {1, 2}, steps
    return steps[0] != steps[1] and f"one restart is given the steps {steps}"


run(scenario)
