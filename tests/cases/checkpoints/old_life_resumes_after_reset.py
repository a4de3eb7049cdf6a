"""After `recover --reset-lost`, `resume` of an ended life succeeds, and shuts out the present one.

The reset takes none of the model's keys. A process of life 1 that hung before its `resume` wakes
while life 2 runs. In a second model a slow process of the present life does the same to its own
fellows. With --control the same ranks die one at a time, and nothing is reset.
"""

import time

from job import CONTROL, run


def scenario(job):
    ranks = job.ranks(8, copies=3)
    old, new = job.guest(), job.guest()
    new.must("""
models = [store.checkpoints(f'model/{m}', 2) for m in range(40)]
for saved in models: saved.resume(2); saved.put(1, 0, [2]); saved.put(1, 1, [2])""")
    old.must("models = [store.checkpoints(f'model/{m}', 2) for m in range(40)]")
    assert old("models[0].resume(1)") == "Conflict"
    dead = job.holders("key")
    if CONTROL:
        for count, r in enumerate(dead):
            ranks[r].kill()
            job.until_safe(7 - count)
    else:
        for r in dead:
            ranks[r].pause()
        for r in dead:
            ranks[r].kill()
        time.sleep(3)
        named = ",".join(map(str, dead))
        done = job.tool("recover", "--dead-ranks", named, "--reset-lost", "--accept-old-values")
        assert done[0] == 0, done
    time.sleep(2)
    spared = new("""
def goes_on(saved):
    try: saved.put(2, 0, [2]); saved.put(2, 1, [2]); return saved.latest() == 2
    except holdfast.Error: return False
[m for m, saved in enumerate(models) if goes_on(saved)]""")
    assert len(spared) > 1, spared
    m, n = spared[:2]
    resumed = old(f"models[{m}].resume(1)")
    put = old(f"models[{m}].put(2, 0, [1]); models[{m}].put(2, 1, [1])") or "acknowledged"
    present = new(f"models[{m}].put(3, 0, [2])") or "acknowledged"
    lives = new(f"[int(models[{m}].get(2, part)[0]) for part in (0, 1)]")
    print(f"life 1: resume {resumed}, puts {put}; life 2: put {present}; step 2 is of {lives}")
    slow = old(f"models[{n}].resume(2)")
    fellow = new(f"models[{n}].put(3, 0, [2])") or "acknowledged"
    print(f"a slow process of life 2: resume {slow}; its fellow's put {fellow}")
    return resumed != "Conflict" and f"life 1 has replaced life 2, whose put is {present}"


run(scenario)
