"""In a full store, `holdfast drain` sends its rank away within seconds, and then never returns.

Eight nodes are filled until puts end Full, and one is drained. Its rank is released and ends Closed,
though no other rank has taken its copies. The command waits for those until its timeout, an hour
by default, and then fails with "the ranks go on handing over".

Promise: the manual (a drain moves every copy off its nodes, and then returns).
The control fills the store to a third.
"""

import os

from lab import CONTROL, run, say, timed

NODES = 8
DRAINED = 5


def fill(store, most):
    """Puts new keys until 100 in a row end Full."""
    refused = 0
    for n in range(most):
        how = timed(store.put, f"key/{n}", os.urandom(16 << 10))[0]
        assert how in ("ok", "Full"), how
        refused = 0 if how == "ok" else refused + 1
        if refused == 100:
            return


def scenario(job):
    ranks = job.launch(NODES, memory="16MiB", retry_for=30)
    assert ranks[0](fill, 400 if CONTROL else 100_000) is None
    job.until_safe(NODES)
    job.tool_seconds = 120
    said = job.tool("drain", f"n{DRAINED}", "--timeout", "90")
    has_gone = ranks[DRAINED]("get", "key/0") == "Closed"
    short = job.status()["ranges"]["short_of_copies"]
    say(said, f"\nthe rank has gone: {has_gone}; ranges short of copies: {short}")
    if has_gone and "can be switched off" not in said:
        return f"the rank was sent away, {short} ranges lack a copy, and drain says: {said}"


if __name__ == "__main__":
    run(scenario)
