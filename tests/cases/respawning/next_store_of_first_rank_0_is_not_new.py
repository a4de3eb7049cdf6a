"""A rank 0 in its first life closes a store among restarts, and its next one is taken for that."""

# It then opens a third, after the directory has been emptied. In the control no rank is a restart.

import shutil

from job import run, together
from place import CONTROL

SIZE = 3


def scenario(job):
    def settings(rank):
        return {"snapshot_dir": job.root + "/saved", "restarts": int(rank > 0 and not CONTROL)}

    ranks = job.launch(SIZE, settings)
    for tidies in (False, True):
        assert isinstance(ranks[0]("put", "state", b"work"), int)
        assert together(ranks, "store.close()") == [None] * SIZE
        if tidies:
            shutil.rmtree(job.dir)
        if (answers := together(ranks, "store = holdfast.open()")) != [None] * SIZE:
            return f"the next store does not open: {answers}"
        if found := ranks[0]("get", "state"):
            return f"the next store has {found}"
    return None


run(scenario)
