"""Two nodes of three crash just after both ranks of the third have begun to leave, and nothing is saved.

In the control those two ranks call `close`.
"""

from job import CONTROL, run
from place import until


def scenario(job):
    saved = job.root + "/saved"
    ranks = job.launch(4, lambda rank: {"node": f"n{min(rank, 2)}", "snapshot_dir": saved})
    working, leavers = ranks[:2], ranks[2:]
    assert working[0]("put", "key", b"acknowledged") > 0
    for rank in leavers:
        rank.start("store.close()" if CONTROL else "store.leave()")
    if not CONTROL:
        until(lambda: working[0]("down_ranks") == [2, 3], "the leavers' requests")
    for rank in working:
        rank.pause()
    for rank in working:
        rank.kill()
    print([rank.answer() for rank in leavers])
    found = job.tool("get", "key", "--snapshot", saved)
    return found != (0, "acknowledged") and "no snapshot has the key"


run(scenario)
