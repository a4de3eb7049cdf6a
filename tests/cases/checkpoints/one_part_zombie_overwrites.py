"""With parts=1, the default, a replaced writer is never refused: it overwrites and erases its
successor's steps.
"""

import time

from job import CONTROL, run

PARTS = 2 if CONTROL else 1
OPEN = f"saved = store.checkpoints('member/7', {PARTS}); saved.latest()"


def put(step, life):
    return f"for part in range({PARTS}): saved.put({step}, part, numpy.full(4, {life}))"


def scenario(job):
    reader = job.ranks(5)[0]
    old = job.guest()
    old.must(OPEN)
    old.must(put(1, life=1))
    old.must(put(2, life=1))
    old.pause()
    new = job.guest()
    assert new(OPEN) == 2
    new.must(put(3, life=2))
    time.sleep(2)
    old.resume()
    woken = old(put(3, life=1))
    life = reader(OPEN + "; int(saved.get(3, 0)[0])")
    print(
        f"the woken process's put of step 3: {woken or 'acknowledged'}; step 3 is now of life {life}"
    )
    print("its steps 4 and 5:", [old(put(step, life=1)) or "acknowledged" for step in (4, 5)])
    print("the successor's step 4:", new(put(4, life=2)) or "acknowledged")
    print(
        "latest, and whose it is:", reader("saved.latest(), int(saved.get(saved.latest(), 0)[0])")
    )
    return (
        life != 2
        and "a handle from before the restart replaced an acknowledged step, with no Conflict"
    )


run(scenario)
