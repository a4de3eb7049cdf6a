"""A life that resumed from an outdated step, and died in its first, costs the next a Conflict."""

from procs import CONTROL, run, together

OPEN = "saved = store.checkpoints('model', 2); saved.latest()"


def scenario(job):
    job.ranks(3)
    first, second, third = ([job.guest(), job.guest()] for _ in range(3))
    together(first, OPEN)
    if not CONTROL:
        assert together(second, OPEN) == [None, None]
    for part in 0, 1:
        first[part].must(f"saved.put(1, {part}, [1])")
    if CONTROL:
        assert together(second, OPEN) == [1, 1]
    second[0].must(f"saved.put({2 if CONTROL else 1}, 0, [2])")
    for process in first + second:
        process.kill()
    assert together(third, OPEN) == [1, 1]
    answers = [third[part](f"saved.put(2, {part}, [3])") for part in (1, 0)]
    return any(answers) and f"a restart by the manual's recipe gets {answers}"


run(scenario)
