"""With no fault, all puts succeed, no Conflict ever comes, and the last step is not saved.

Each rank looks at the newest whole step (`latest`, and a `get` of all parts) once, after its own put
of step 2 or 3. With --control only one rank looks.
"""

from procs import CONTROL, run, together

PLOT = "step = saved.latest(); [saved.get(step, part) for part in range(2)]; None"


def scenario(job):
    a, b = ranks = job.ranks(2)
    together(ranks, "saved = store.checkpoints('model', 2); saved.latest(); store.barrier('go')")
    for step in 1, 2:
        for rank in ranks:
            rank.must(f"saved.put({step}, store.rank, [{step}])")
    a.must(PLOT)
    answers = [b("saved.put(3, 1, [3])")]
    if not CONTROL:
        b.must(PLOT)
    answers.append(a("saved.put(3, 0, [3])"))
    latest = a("saved.latest()")
    is_told = "Conflict" in answers and not CONTROL
    return (
        latest != 3 and not is_told and f"the puts of step 3 gave {answers}, but latest is {latest}"
    )


run(scenario)
