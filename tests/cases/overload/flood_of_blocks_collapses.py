"""When all ranks put blocks and do not repeat those that fail, the job stores a fraction of what it can.

48 ranks run on 12 nodes with links of 100 Mbit/s. First one rank of each node puts blocks of 4 MiB,
one after the other. Then every rank does, from two threads. Blocks that a node begins
together share its link, pass their deadline together, and are thrown away.

Breaks docs/api.md (overload).
--control keeps to one writer on each node.
Needs root, g++, NumPy and tc.
"""

# Needs: root.
# Needs: quiet cores.

import time

from stressed import CONTROL, Keys, MiB, run, say, share_of

NODES, PER_NODE, SECONDS = 12, 4, 12


def stored(job, kind, ranks, threads):
    blocks = Keys(0, 2 * job.size, 4 * MiB, 4 * MiB)
    own = lambda rank: share_of(blocks, rank, job.size)  # noqa: E731
    job.stream("ask", kind, ranks, own, puts=1, threads=threads, patience=0)
    time.sleep(2)
    began = job.now()
    time.sleep(SECONDS)
    got = job.figures(kind, began, began + SECONDS)
    job.join(kind, ranks, stop=True)
    say(f"{len(ranks) * threads} writers:", got)
    return got["mb"] / SECONDS


def scenario(job):
    job.begin(NODES, PER_NODE, 4)
    for node in range(NODES):
        job.shape(node, 100)
    firsts = job.living()[::PER_NODE]
    calm = stored(job, 1, firsts, 1)
    assert calm > 30, "these cores cannot fill the links"
    flood = stored(job, 2, firsts, 1) if CONTROL else stored(job, 2, job.living(), 2)
    job.check_answers()
    if flood < calm / 2:
        return f"the flood stored {flood:.0f} MB/s, and one writer on each node {calm:.0f}"


if __name__ == "__main__":
    run(scenario)
