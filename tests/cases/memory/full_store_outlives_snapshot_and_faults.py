"""A full store passes its memory limit, or loses blocks, when it is overwritten during a slow snapshot.

Sixteen nodes in four domains are filled until puts end Full. All blocks are overwritten again and again
while a snapshot is saved to a slow disk. Then a domain is lost, and two more nodes once it has restarted.

Promise: docs/settings.md (the budget, and the buffers on top of it), and docs/guarantees.md.
The control saves no snapshot. It needs a C compiler, for the slow disk.
"""

import os

from lab import CONTROL, MiB, run, say, timed
from slow_disk import slow_writes

NODES, DOMAINS, BUDGET_MIB = 16, 4, 64
# The manual allows the second, which at this budget would hide what a snapshot keeps.
BUFFERS_MIB, WORST_BUFFERS_MIB = 24, 200


def block(number, turn):
    return f"{number:8}{turn:8}".encode() * (MiB // 16)


def fill(store):
    number = 0
    while (how := timed(store.put, f"block/{number}", block(number, 0))[0]) == "ok":
        number += 1
    assert how == "Full", how
    return number


def overwrite(store, blocks, turn):
    own = range(store.rank, blocks, NODES)
    return {timed(store.put, f"block/{n}", block(n, turn))[0] for n in own}


def count_right(store, blocks, turn):
    return sum(store.get(f"block/{n}").value == block(n, turn) for n in range(blocks))


def overwrite_all(ranks, blocks, turn):
    for rank in ranks:
        rank.start(overwrite, blocks, turn)
    return set().union(*(rank.answer() for rank in ranks))


def scenario(job):
    os.environ["LD_PRELOAD"] = slow_writes(job)
    ranks = job.launch(NODES, domains=DOMAINS, memory=f"{BUDGET_MIB}MiB", retry_for=60)
    del os.environ["LD_PRELOAD"]
    empty = max(rank.mib() for rank in ranks)
    blocks = ranks[0](fill)
    if not CONTROL:
        ranks[0].must(f"saving = store.snapshot('{job.root}/saved')")
    turn = 0
    while turn == 0 or not (CONTROL or ranks[0]("saving.done()")):
        turn += 1
        if (puts := overwrite_all(ranks, blocks, turn)) != {"ok"}:
            return f"overwrites end {puts}"
    if not CONTROL and (saved := ranks[0]("saving.result()")) != blocks:
        return f"the snapshot of {blocks} blocks gives {saved}"
    peak = max(rank.mib("VmHWM") for rank in ranks)
    say(f"{blocks} blocks were overwritten {turn} times; a rank grew by {peak - empty} MiB")
    if peak - empty > BUDGET_MIB + BUFFERS_MIB:
        return (
            f"overwrites made a rank with a budget of {BUDGET_MIB} MiB grow by {peak - empty} MiB"
        )

    domain = range(DOMAINS - 1, NODES, DOMAINS)
    for lost in domain, (1, 2):
        for node in lost:
            ranks[node].kill()
        if (right := ranks[0](count_right, blocks, turn)) != blocks:
            return f"without nodes {list(lost)}, reading {blocks} blocks gives {right}"
        if lost is domain:
            for node in lost:
                ranks[node] = job.spawn(node)
            assert [ranks[node].answer() for node in lost] == ["open"] * len(lost)
            job.until_safe(NODES)
    peak = max(peak, *(rank.mib("VmHWM") for rank in ranks[:1] + ranks[3:]))
    say(f"a rank grew by {peak - empty} MiB")
    if peak - empty > BUDGET_MIB + WORST_BUFFERS_MIB:
        return f"a rank with a budget of {BUDGET_MIB} MiB grew by {peak - empty} MiB"


if __name__ == "__main__":
    run(scenario)
