"""Ranks that start with `resume_all` mix two lives in a step, or end with other bits than a calm run,
after some are killed, restarted and paused. With --control there is no fault.
"""

import time

from job import CONTROL, run

SIZE, PARTS, STEPS = 5, 40, 60
# Each part depends on its neighbour's last state, so the ranks wait for each step to be whole.
# The last step waits for the faults to end. Ranks that are done close, or `resume_all` in one that
# wakes late would wait for them.
MODEL = f"""
saved = store.checkpoints('model', {PARTS})
def state(step, part):
    return saved.get(step, part % {PARTS}) if step else numpy.array([part % {PARTS}, 0])
def live():
    step, ranks = saved.resume_all() or 0, saved.ranks()
    life = hash((step, *ranks))
    for step in range(step, {STEPS}):
        if step == {STEPS - 1}:
            store.wait('calm', timeout=None)
        for part in range(ranks.index(store.rank), {PARTS}, len(ranks)):
            own, other = state(step, part), state(step, part + 1)
            if own is None or other is None:
                return False
            assert own[1] == other[1], 'a step is mixed'
            saved.put(step + 1, part, [(3 * own[0] + other[0]) % 1000003, life])
        time.sleep(0.05)
        while (saved.latest() or 0) <= step:
            if set(ranks) & set(store.down_ranks()):
                return False
            time.sleep(0.2)
            saved.put(step + 1, part, [(3 * own[0] + other[0]) % 1000003, life])
    return True
while True:
    try:
        if live(): break
    except holdfast.Conflict:
        pass
bits = [int(saved.get({STEPS}, part)[0]) for part in range({PARTS})]
store.close()
bits
"""


def scenario(job):
    ranks = job.ranks(SIZE)
    for rank in ranks:
        rank.start(MODEL)
    for victim in () if CONTROL else (0, 3):
        time.sleep(0.7)
        ranks[victim].kill()
        (ranks[victim],) = job.ranks(SIZE, [victim])
        ranks[victim].start(MODEL)
        time.sleep(0.5)
        ranks[victim + 1].pause()
        time.sleep(2)
        ranks[victim + 1].resume()
    job.guest().must("store.put('calm', b''); store.close()")
    right = list(range(PARTS))
    for _ in range(STEPS):
        right = [(3 * own + other) % 1000003 for own, other in zip(right, right[1:] + right[:1])]
    ends = [rank.answer(120) for rank in ranks]
    return ends != [right] * SIZE and f"the ranks gave {[e == right or e for e in ends]}"


run(scenario)
