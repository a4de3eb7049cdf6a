"""Without `resume`, a model that goes back by `latest` and a `get` of all parts makes a mixed step
whole. With --control each reads only its own part.
"""

from procs import CONTROL, run, together


def scenario(job):
    model = job.ranks(3)[:2]
    assert together(model, "saved = store.checkpoints('model', 2); saved.latest()") == [None] * 2
    for part, rank in enumerate(model):
        rank.must(f"saved.put(1, {part}, ['first'])")
    model[0].must("saved.put(2, 0, ['first'])")

    assert together(model, "saved.latest()") == [1, 1]
    parts = "[store.rank]" if CONTROL else "[0, 1]"
    together(model, f"state = [saved.get(1, part) for part in {parts}]")
    answers = [model[part](f"saved.put(2, {part}, ['second'])") for part in (1, 0)]

    reader = job.guest()
    step = reader("saved = store.checkpoints('model', 2); saved.latest()")
    lives = reader(f"[str(saved.get({step}, part)[0]) for part in (0, 1)]")
    print("puts:", answers, "latest:", step, "its parts:", lives)
    return (
        len(set(lives)) > 1 and f"all puts succeeded, and whole step {step} has the parts {lives}"
    )


run(scenario)
