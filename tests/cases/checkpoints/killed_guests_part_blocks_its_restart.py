"""After a guest is killed in the put of a large part, its restart ends Full for a minute, in spite of `resume`.

The store has room for the kept step and the next, and the model has saved in it twice. `resume`
discards the unfinished step, but not the chunks of its part. With --control it is killed between puts.
"""

import time

from job import CONTROL, run

OPEN = "saved = store.checkpoints('model', 1, keep=1); state = numpy.ones(140 << 17)"  # 140 MiB.
KEYS = "store.status(0.001)['data']['keys']"


def scenario(job):
    rank = job.ranks(3, memory="400M")[0]
    first = job.guest()
    first.must(OPEN + "; saved.resume(1); saved.put(1, 0, state); saved.put(2, 0, state)")
    if not CONTROL:
        before = rank(KEYS)
        first.start("saved.put(3, 0, state)")
        while not first.done() and rank(KEYS) < before + 18:
            pass
    first.kill()
    answers = []
    for life in 2, 3, 4:  # As many restarts as `launch` gives a member.
        time.sleep(2)
        guest = job.guest()
        step = guest(f"{OPEN}; saved.resume({life})")
        answers.append(guest(f"saved.put({step + 1}, 0, state)"))
        if answers[-1] is None:
            return None
        guest.kill()
    return f"three restarts ended {answers}"


run(scenario)
