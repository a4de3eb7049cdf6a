"""One rank dies, and a model of living guests gets Conflict and loses its step, if they call `latest`.

The guests follow the last release's recipe, and ask `latest` after each put. There is no monitor
and no restart. With --control they do not ask.
"""

from place import until
from procs import CONTROL, run


def guest_on(job, node):
    guest = job.process(node=node)
    guest.must("store = holdfast.attach(retry_for=60)")
    return guest


def scenario(job):
    ranks = job.ranks(4)
    ask = "" if CONTROL else "; _ = saved.latest()"
    models = [[guest_on(job, node) for node in ("n0", "n1")] for _ in range(2)]
    for name, model in enumerate(models):
        for process in model:
            process.must(f"saved = store.checkpoints('m{name}', 2); saved.latest()")
        for step, part in (1, 0), (1, 1), (2, 0), (2, 1), (3, 0):
            model[part].must(f"saved.put({step}, {part}, [1]){ask}")
    ranks[0].kill()
    until(lambda: job.status()["ranks"]["up"] == 3, "rank 0 is down")
    got = []
    for first, second in models:
        assert first("store.get('k')") is None  # It lives, and has another gateway.
        got.append((second("saved.put(3, 1, [1])"), first("saved.put(4, 0, [1])")))
    print(got)
    refused = sum("Conflict" in each for each in got)
    return (
        refused and f"{refused} of {len(models)} models were refused, and no process of theirs died"
    )


run(scenario)
