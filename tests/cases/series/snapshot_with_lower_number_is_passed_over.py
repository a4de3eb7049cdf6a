"""A program's snapshot succeeds under a number that the series has passed, and the next job goes back.

A program saves each cycle as `snapshot-CYCLE` in its job's snapshot directory. The job's periodic saves
have drawn higher numbers by then, and its old ones have been removed, so the name is free. The save of
cycle 1 succeeds, and the job is killed. The next job silently resumes from a periodic snapshot that is
older. No two snapshots have the same number here, unlike in `equal_numbers_resume_older_snapshot`.
(So that the next periodic save does not race with the kill, `holdfast snapshot` stands in for those.)

Promise: V9 (no job falls back by itself), and docs/snapshots.md ("Holdfast never silently uses older data").
Cause: `number_to_record` (src/snapshot/save.cpp) accepts any number that a name has, even below the
series' newest, and `refuse_newer_names` looks only at names that are not `snapshot-NUMBER`.
In the control it is called `cycle-1`, and the resume is refused. A refusal of either step is no fault.
Needs: nothing.
"""

import signal

import holdfast
from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    servers = place.ranks(3, [HOLDFAST, "serve"], **place.saving())
    store = holdfast.attach(dir=place.dir, retry_for=30)
    store.put("state", b"old")
    for _ in range(4):
        assert place.tool("snapshot")[0] == 0
    store.put("state", b"cycle 1")
    code, said = place.tool("snapshot", place.saved + ("/cycle-1" if CONTROL else "/snapshot-1"))
    print(said)
    if code != 0:
        return None
    for server in servers:
        server.send_signal(signal.SIGKILL)
    until(lambda: all(server.poll() is not None for server in servers), "the job's end")
    print(place.listing())
    reads = "import holdfast\nwith holdfast.open() as s: print('READ', s.get('state').value)"
    job = place.run(3, reads, **place.saving())
    if job.wait(60) != 0 or "b'old'" not in job.output():
        return None
    return f"the next job resumed from older data, and left {place.listing()}"


main(scenario)
