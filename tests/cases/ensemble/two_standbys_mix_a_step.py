"""Two restarts in a row, both onto processes that had polled `latest`, mix the first step after
them. With --control the processes name their lives.
"""

# Expected to fail: bug 420.

from procs import CONTROL, run


def scenario(job):
    reader = job.ranks(3)[0]
    lives = [[job.guest(), job.guest()] for _ in range(3)]
    for life, model in enumerate(lives):
        polls = "; saved.latest()" * (2 if life else 0)
        for process in model:
            process.must("saved = store.checkpoints('model', 2)" + polls)
    for life, (model, parts) in enumerate(zip(lives, ([0, 1], [0], [1]))):
        start = f"saved.resume({life})" if CONTROL else "saved.latest()"
        for part, process in enumerate(model):
            process.must(f"step = {start} or 0; _ = saved.get(step, {part})")
        for part in parts:
            model[part].must(f"saved.put(step + 1, {part}, [{life}])")
        for process in model:
            process.pause()
    return reader("store.checkpoints('model', 2).latest()") == 2 and "step 2 has parts of two lives"


run(scenario)
