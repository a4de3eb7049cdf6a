"""`holdfast run` exits with 0 though every rank of the store was killed, and its data is lost.

One node is drained, as the runbook says. Its `holdfast serve` exits with 0, and `run` takes that for a
rank that has finished. When all other ranks are killed later (say by the out-of-memory killer), `run`
exits with 0. The job never closed and saved no last snapshot, so `run ... && next` goes on with old data.

Promise: docs/command.md, "Killed ranks count only if none finished": a drained rank has not
finished (the manual: its calls end Closed, and `launch` restarts it). Also docs/snapshots.md, by
which 0 means saved.
Control: no drain. `run` then exits with 137.
Needs: nothing.
"""

import os
import signal
from pathlib import Path

from saving import CONTROL, HOLDFAST, main, until


def children(process):
    tasks = Path(f"/proc/{process.pid}/task").glob("*/children")
    return [int(word) for task in tasks for word in task.read_text().split()]


def scenario(place):
    shape = ["--nodes", "8", "--nodes-per-domain", "2", "--dir", place.dir]
    job = place.start([HOLDFAST, "run", *shape, "--", HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "key", "old")[0] == 0, "the start")
    assert place.tool("snapshot")[0] == 0
    if not CONTROL:
        assert (got := place.tool("drain", "node7"))[0] == 0, got
        until(lambda: len(children(job)) == 7, "the drained server's exit")
    assert place.tool("put", "key", "new")[0] == 0
    for rank in children(job):
        os.kill(rank, signal.SIGKILL)
    code = job.wait(60)
    read = place.next_run_reads("key")
    print(job.output(), "run exited with", code, "and the next job reads", read)
    return code == 0 and read != [b"new"] and "run succeeded, though its store was killed unsaved"


main(scenario)
