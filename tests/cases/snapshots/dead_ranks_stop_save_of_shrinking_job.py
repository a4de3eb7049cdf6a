"""Leavers shrink a job to one node with no save, if two other ranks have crashed before.

Two of seven ranks crash, and are repaired. Four leave, and `recover` names the dead.
The death of the last rank at work then loses all that the job has ever stored.

Promise: docs/recovery.md: the leavers that a write needs serve on until the job closes.
In the control only one rank crashes, and five leave.
"""

from job import CONTROL, run
from place import until

SIZE, DEAD = 7, 1 if CONTROL else 2


def scenario(job):
    def recover_frees_leavers():
        job.tool("recover", "--dead", ",".join(f"n{n}" for n in range(SIZE - DEAD, SIZE)))
        return sum(rank.done(1) for rank in leavers) >= len(leavers) - 2

    saved = job.root + "/saved"
    last, *others = job.ranks(SIZE, snapshot_dir=saved)
    leavers = others[:-DEAD]
    assert last("put", "key", b"acknowledged") > 0
    for rank in others[-DEAD:]:
        rank.kill()
    job.until_safe(SIZE - DEAD)
    for rank in leavers:
        rank.start("store.leave()")
    until(recover_frees_leavers, "the leavers to go")
    last.kill()
    assert {rank.answer() for rank in leavers} == {None}
    found = job.tool("get", "key", "--snapshot", saved)
    return found != (0, "acknowledged") and "no snapshot has the key"


run(scenario)
