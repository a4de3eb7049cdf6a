"""A gateway keeps the last large puts of each of its guests for 30 s, far beyond its budget.

96 guests of one node each save a block of 8 MiB twice, on links of 1 Gbit/s. They share eight keys,
so the store holds only 64 MiB. No node fails, and every put ends OK.

Promise: docs/settings.md and the list at the end of holdfast.h. Beyond its budget a rank uses about
200 MiB, a tenth of its data, and 2 MiB for each guest. The pieces of failed puts take 16 MiB or one
value.
With --control as many guests attach, but the same threads make their puts through one of them.
Needs: root, tc and 4 GiB of memory.
"""

# Needs: root.

import os
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, MiB, run, say, timed

NODES = 8
GUESTS = 96
AT_ONCE = 8
BUDGET_MIB = 512
ALLOWED_MIB = BUDGET_MIB + 200 + BUDGET_MIB // 10 + 2 * GUESTS


def save_all(_, through_one):
    import holdfast

    global stores  # They stay attached.
    stores = [holdfast.attach(retry_for=60) for _ in range(GUESTS)]
    block = os.urandom(8 * MiB - 2)

    def save(member):
        store = stores[0 if through_one else member]
        key = f"state/{member % AT_ONCE}"
        return [timed(store.put, key, bytes([member, step]) + block) for step in range(2)]

    with ThreadPoolExecutor(AT_ONCE) as pool:
        return sum(pool.map(save, range(GUESTS)), [])


def scenario(lab):
    ranks = lab.launch(NODES, wired=True, memory=f"{BUDGET_MIB}MiB")
    for node in range(NODES):
        lab.shape(node, 1000)
    gateway, guests = ranks[0], lab.spawn(None, node=0)
    assert guests.answer() == "open"
    before = gateway.mib()

    ends = guests(save_all, CONTROL)
    assert isinstance(ends, list) and {how for how, _ in ends} == {"ok"}, ends
    grown = gateway.mib("VmHWM") - before
    say(f"{len(ends)} puts, half of them within {sorted(s for _, s in ends)[len(ends) // 2]} s")
    say(f"the gateway grew by {grown} MiB; the others have {[r.mib() for r in ranks[1:]]} MiB")
    return grown > ALLOWED_MIB and (
        f"a rank with a budget of {BUDGET_MIB} MiB grew by {grown} MiB; {ALLOWED_MIB} are allowed"
    )


if __name__ == "__main__":
    run(scenario)
