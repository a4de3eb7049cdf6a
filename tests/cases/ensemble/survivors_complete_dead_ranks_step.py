"""Without `resume`, survivors that share out a killed rank's part make a step whole with its old part.
With --control it is killed before its put of that step.
"""

from procs import CONTROL, run, together

PARTS = "(store.rank, store.rank + 1)"


def scenario(job):
    ranks = job.ranks(6)
    together(ranks, "saved = store.checkpoints('model', 6); saved.latest(); store.barrier('start')")
    together(ranks, "saved.put(1, store.rank, ['first'])")
    if not CONTROL:
        ranks[5].must("saved.put(2, 5, ['first'])")
    ranks.pop().kill()
    assert together(ranks, "store.barrier('failed')") == [[0, 1, 2, 3, 4]] * 5

    assert together(ranks, "saved.latest()") == [1] * 5
    together(ranks, f"state = [saved.get(1, part) for part in {PARTS}]")
    together(ranks, "store.barrier('resumed')")
    answers = [ranks[min(part, 4)](f"saved.put(2, {part}, ['second'])") for part in range(6)]

    step = ranks[0]("saved.latest()")
    lives = ranks[0](f"[str(saved.get({step}, part)[0]) for part in range(6)]")
    print("puts:", answers, "latest:", step, "its parts:", lives)
    return len(set(lives)) > 1 and f"whole step {step} has the parts {lives}"


run(scenario)
