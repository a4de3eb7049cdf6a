"""`drain` neither ends nor is refused if the others have no room for the copies that the floor needs.

Eight nodes are filled until puts end `Full`, and three are drained.

Promise: docs/command.md ("If no other rank has room for some copies, the ranks still go, and the
command exits with 1"). The control fills the store to a third.
"""

# Expected to fail in some runs: bug 3502.

import os

from lab import CONTROL, run, say, timed

NODES = 8


def fill(store, most):
    refused = 0
    for n in range(most):
        refused += timed(store.put, f"k{n}", os.urandom(30_000))[0] == "Full"
        if refused == 25:
            return


def scenario(job):
    ranks = job.launch(NODES, domains=4, memory="12MiB", retry_for=30)
    assert ranks[0](fill, 200 if CONTROL else 100_000) is None
    job.until_safe(NODES)
    say(said := job.tool("drain", "n[1-3]", "--timeout", "30"))
    return "after 30 s" in said and "the drain has timed out"


if __name__ == "__main__":
    run(scenario)
