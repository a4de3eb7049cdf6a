"""With no fault and no `resume`, a put ends Conflict if the writers plot at times of their own.

Each rank looks at the newest whole step (`latest`, and a `get` of all parts) once, after its own put
of step 2 or 3. With --control they look through handles with `keep=0`.
"""

# Expected to fail: bug 451.

from procs import CONTROL, run, together

PLOT = "step = shown.latest(); [shown.get(step, part) for part in range(2)]; None"
SHOWN = "store.checkpoints('model', 2, keep=0)" if CONTROL else "saved"


def scenario(job):
    a, b = ranks = job.ranks(2)
    together(ranks, "saved = store.checkpoints('model', 2); saved.latest(); store.barrier('go')")
    together(ranks, f"shown = {SHOWN}")
    for step in 1, 2:
        for rank in ranks:
            rank.must(f"saved.put({step}, store.rank, [{step}])")
    a.must(PLOT)
    answers = [b("saved.put(3, 1, [3])")]
    b.must(PLOT)
    answers.append(a("saved.put(3, 0, [3])"))
    latest = a("saved.latest()")
    return latest != 3 and f"the puts of step 3 gave {answers}, but latest is {latest}"


run(scenario)
