"""A newer snapshot whose files are copied into the series' own folder is silently passed over.

A job's series is carried on at another site, and the newest snapshot is brought back by
`rsync -a THERE/snapshot-000002/ saved/` or `tar -C saved -x`, so that its files lie in the folder itself.
Holdfast supports that for an empty folder. Here the folder still has the older snapshot, from which the
new one descends, as its `origin` says. The next job and readers take the older one, and say nothing.

Promise: V9, and docs/snapshots.md ("Holdfast never silently uses older data": `open` and readers fail
if the directory has a snapshot that is not called snapshot-NUMBER and may be newer).
Cause: `newest_of_all` (src/snapshot/series_entries.cpp) looks at the folder's own manifest only if there
is no numbered snapshot, and never gives it to `may_be_newer`.
In the control the older snapshot is removed first. A refusal is no fault.
Needs: nothing.
"""

import shutil

from saving import CONTROL, main

WRITES = "import holdfast\nwith holdfast.open() as store: store.put('state', b'%s')"
READS = "import holdfast\nwith holdfast.open() as store: print('READ', store.get('state').value)"


def scenario(place):
    assert place.run(3, WRITES % "old", **place.saving()).wait(60) == 0
    there = place.root + "/there"
    shutil.copytree(place.saved, there)
    assert place.run(3, WRITES % "new", restore=there, snapshot_dir=there).wait(60) == 0
    if CONTROL:
        shutil.rmtree(place.saved + "/snapshot-000001")
    shutil.copytree(there + "/snapshot-000002", place.saved, dirs_exist_ok=True)

    print("a reader:", place.tool("get", "state", "--snapshot", place.saved))
    job = place.run(3, READS, **place.saving())
    return job.wait(60) == 0 and "b'old'" in job.output() and "the job resumed from the older data"


main(scenario)
