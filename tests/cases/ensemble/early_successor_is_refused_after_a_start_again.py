"""Without resume(), a model that starts again after a `Conflict` gets a second one and saves
nothing, if the successor of a killed writer called `latest` before the survivor's refused put.

The survivor calls `latest` after each put. With --control the successor looks after that put.
"""

# Expected to fail: bug 806.

import time

from procs import CONTROL, run, together

OPEN = "saved = store.checkpoints('model', 2); "
START = "step = saved.latest(); saved.get(step, {}); step"


def scenario(job):
    ranks = job.ranks(7)
    survivor, successor, victim = ranks[0], ranks[1], ranks[6]
    assert together([survivor, victim], OPEN + "saved.latest()") == [None] * 2
    for step in 1, 2:
        victim.must(f"saved.put({step}, 1, [0])")
        assert survivor(f"saved.put({step}, 0, [0]); saved.latest()") == step
    victim.must("saved.put(3, 1, [0])")
    victim.kill()
    while survivor("store.down_ranks()") != [6]:
        time.sleep(0.05)
    if not CONTROL:
        assert successor(OPEN + START.format(1)) == 2
    assert survivor("saved.put(3, 0, [0])") == "Conflict"  # The manual's cure is "Start again".
    if CONTROL:
        assert successor(OPEN + START.format(1)) == 2
    assert survivor(START.format(0)) == 2
    together(ranks[:6], "store.barrier('second life')")
    puts = [survivor("saved.put(3, 0, [1])"), successor("saved.put(3, 1, [1])")]
    latest = ranks[2]("store.checkpoints('model', 2, keep=0).latest()")
    return latest != 3 and f"the new life's puts gave {puts}, and latest is {latest}"


run(scenario)
