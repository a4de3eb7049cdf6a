"""A job starts empty from a directory whose snapshot was saved under a name of the operator's.

The job has the manual's settings, with HOLDFAST_RESTORE naming its HOLDFAST_SNAPSHOT_DIR. The operator
saves `holdfast snapshot DIR/step-1200`, as the manual names one, and is told "load it with
HOLDFAST_RESTORE". The machine goes down. The next run says that DIR "has no snapshot yet", starts
empty and exits with 0. With an older snapshot-NUMBER beside it, that is loaded without a word.

Promise: docs/snapshots.md, Restoring: "Set HOLDFAST_RESTORE ... to a directory of them for the
newest complete one" (docs/snapshots.md). No page says that only the names snapshot-NUMBER count
there.
A refusal, by `snapshot` or by `open`, would also do.
Control: the snapshot is named snapshot-1200.
Needs: nothing.
"""

from saving import CONTROL, HOLDFAST, main, until

READER = """
import holdfast
with holdfast.open() as store:
    if store.rank == 0: print("READ", (item := store.get("key")) and item.value)
"""


def scenario(place):
    servers = place.ranks(5, [HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "key", "value")[0] == 0, "the start")
    saved = place.tool("snapshot", place.saved + ("/snapshot-1200" if CONTROL else "/step-1200"))
    for server in servers:
        server.kill()
        server.wait()
    job = place.run(5, READER, **place.saving())
    code = job.wait(100)
    print(saved, job.output(), "the next run exits with", code, sep="\n")
    is_empty = saved[0] == 0 and code == 0 and "READ b'value'" not in job.output()
    return is_empty and "the job started empty beside a whole snapshot"


main(scenario)
