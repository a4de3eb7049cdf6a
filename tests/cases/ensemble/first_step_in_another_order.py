"""A guest that is restarted in a model's first step, and begins with another part, mixes it."""

from procs import CONTROL, run


def scenario(job):
    reader = job.ranks(3)[0]
    for life, part in (1, 0), (2, 0 if CONTROL else 1):
        process = job.guest()
        process.must(
            f"saved = store.checkpoints('model', 2); saved.latest(); saved.put(1, {part}, [{life}])"
        )
        process.kill()
    return reader("store.checkpoints('model', 2).latest()") and "step 1 has parts of two lives"


run(scenario)
