"""A model whose ranks start with `resume_all`, and the bits that it must end with."""

SIZE, PARTS = 5, 40
# Each part depends on its neighbour's last state, so the ranks wait for each step to be whole.
# Ranks that are done close, or `resume_all` in one that wakes late would wait for them.
# A case gives `steps`, and defines `reach(moment)` in each rank.
MODEL = f"""
saved = store.checkpoints('model', {PARTS})
def state(step, part):
    return saved.get(step, part % {PARTS}) if step else numpy.array([part % {PARTS}, 0])
def put(*arguments):
    try:
        saved.put(*arguments)
    except holdfast.Unknown as error:
        os.write(2, str(error).encode())
        if 'may have become whole' not in str(error):
            raise
        # A new life began meanwhile, so the manual promises Conflict next.
        saved.put(*arguments)
        raise AssertionError('the repeat of a put that ended Unknown was no Conflict')
def live():
    step, ranks = saved.resume_all() or 0, saved.ranks()
    life = hash((step, *ranks))
    for step in range(step, steps):
        if step == steps - 1:
            reach('last step')
        for part in range(ranks.index(store.rank), {PARTS}, len(ranks)):
            own, other = state(step, part), state(step, part + 1)
            if own is None or other is None:
                return False
            assert own[1] == other[1], 'a step is mixed'
            put(step + 1, part, [(3 * own[0] + other[0]) % 1000003, life])
        if step == steps - 1:
            reach('last parts saved')
        time.sleep(0.05)
        while (saved.latest() or 0) <= step:
            if set(ranks) & set(store.down_ranks()):
                return False
            time.sleep(0.2)
            put(step + 1, part, [(3 * own[0] + other[0]) % 1000003, life])
    return True
while True:
    try:
        if live(): break
    except holdfast.Conflict:
        pass
reach('done')
bits = [int(saved.get(steps, part)[0]) for part in range({PARTS})]
store.close()
bits
"""


def start(rank, steps, moments=(), action="None"):
    """The rank evaluates `action` whenever it reaches one of the moments."""
    rank.must(f"def reach(moment): return moment in {moments!r} and ({action})")
    rank.start(MODEL, steps=steps)


def wrong_ends(ranks, steps):
    right = list(range(PARTS))
    for _ in range(steps):
        right = [(3 * own + other) % 1000003 for own, other in zip(right, right[1:] + right[:1])]
    ends = [rank.answer(120) for rank in ranks]
    return ends != [right] * SIZE and f"the ranks gave {[e == right or e for e in ends]}"
