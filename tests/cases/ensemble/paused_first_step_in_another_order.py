"""A guest that is paused in a model's first step is replaced by one that begins with another part.
Unless they name their lives, that step is mixed.
"""

# Expected to fail: bug 189.

from procs import CONTROL, run


def scenario(job):
    reader = job.ranks(3)[0]
    for life, part in (1, 0), (2, 1):
        process = job.guest()
        start = f"resume({life})" if CONTROL else "latest()"
        process.must(f"saved = store.checkpoints('model', 2); saved.{start}")
        process.must(f"saved.put(1, {part}, [{life}])")
        process.pause()
    return reader("store.checkpoints('model', 2).latest()") and "step 1 has parts of two lives"


run(scenario)
