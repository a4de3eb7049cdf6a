"""After one crash in a job without room, a rank that has only a range's log can never leave.

The dead holder was on another machine, so the job cannot prove that it has ended, and a rank without
room keeps the range's log for it. One key is erased. That rank then leaves. Another takes its
place on the list at once, but `leave` does not return. In the released version it did.

Promise: docs/recovery.md (a rank that leaves hands its copies to other ranks).
Control: no key is erased.
Needs root, ip and nsenter.
"""

# Needs: root.

import time

from lab import CONTROL, run, say
from place import until
from thin import CROWD

KEY, NODES, PATIENCE = "state", 9, 20


def scenario(job):
    ranks = job.launch(NODES, domains=NODES, copies=3, wired=True)
    holders, own_range = job.holders(KEY), job.locate(KEY)["range"]
    names = (f"small/{n}" for n in range(2000))
    small = next(name for name in names if job.locate(name)["range"] == own_range)
    writer = ranks[holders[0]]
    writer.must(f"store.put({small!r}, b'small'); _ = store.put({KEY!r}, bytes(32_000_000))")
    job.until_safe(NODES)
    others = [node for node in range(NODES) if node not in holders]
    for node in others:
        ranks[node].must(CROWD)
    time.sleep(2)

    ranks[holders[-1]].kill()
    until(lambda: holders[-1] not in job.holders(KEY), "a thin list")
    assert CONTROL or writer("erase", small) is True
    leaver = next((node for node in job.holders(KEY) if node in others), others[0])
    ranks[leaver].start("store.leave()")
    ending = ranks[leaver].answer(PATIENCE)
    say(f"the holders were {holders}; the list is now {job.holders(KEY)}")
    assert ending in (None, "no answer"), ending
    return ending and f"n{leaver} has not left after {PATIENCE} s"


if __name__ == "__main__":
    run(scenario)
