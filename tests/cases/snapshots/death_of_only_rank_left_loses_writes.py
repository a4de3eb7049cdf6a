"""One death loses a write that three nodes had acknowledged, once the other two have left.

The job saves itself, but only when it ends. In the control its last rank closes.
"""

from job import CONTROL, run
from place import until


def scenario(job):
    saved = job.root + "/saved"
    last, *leavers = job.ranks(3, snapshot_dir=saved)
    assert leavers[0]("put", "key", b"acknowledged") > 0
    for rank in leavers:
        rank.start("store.leave()")
    until(lambda: last("down_ranks") == [1, 2], "the leavers' requests")
    last.must("store.close()") if CONTROL else last.kill()
    assert [rank.answer() for rank in leavers] == [None, None]
    return (
        job.tool("get", "key", "--snapshot", saved) != (0, "acknowledged") and "no snapshot has it"
    )


run(scenario)
