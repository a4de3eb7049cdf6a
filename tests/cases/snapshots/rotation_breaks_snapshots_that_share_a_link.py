"""A save shares a symbolic link in place of a pack, and rotation then breaks every kept snapshot.

The operator makes a view of the newest snapshot with `cp -rs`, in the snapshot directory. The next
save takes that view for the job's previous snapshot, and hard-links its symbolic links. So the new
snapshot, and each one after it, has no blocks of its own: they lead into the first snapshot. The job
removes that in its turn, and closes with success. No snapshot that is left can be read or restored.
The same happens if a snapshot is moved to an archive, linked back with `cp -rs`, and later deleted.

Promise: V11 (each snapshot is complete by itself) and V4 (the last snapshot has every write).
Cause, shown by the new snapshots' files: `snapshots_in` (snapshot/earlier_parts.cpp) passes over a
directory that is a link, but not one whose files are. `BlockPacks::adopt` calls link(2), which does
not follow a symbolic link, while `is_intact` and `check_whole` do. `prune_series` looks only at
where the manifest leads.
With --control the view is made with `cp -r`.
Needs: nothing.
"""

import glob
import os
import subprocess

import holdfast
from saving import CONTROL, HOLDFAST, main

BLOCKS = {f"member/{index}": bytes([index]) * 200_000 for index in range(12)}


def scenario(place):
    ranks = place.ranks(3, [HOLDFAST, "serve"], **place.saving())
    with holdfast.attach(dir=place.dir, timeout=30, retry_for=30) as store:
        for key, block in BLOCKS.items():
            store.put(key, block)
    assert place.tool("snapshot")[0] == 0
    copy = ["cp", "-r" if CONTROL else "-rs"]
    subprocess.run([*copy, place.saved + "/snapshot-000001", place.saved + "/view"], check=True)
    assert place.tool("snapshot")[0] == 0
    stop = place.tool("serve", "--stop")
    codes = [rank.wait(60) for rank in ranks]
    links = [path for path in glob.glob(place.saved + "/snapshot-*/*") if os.path.islink(path)]
    print("stop:", stop, codes, place.listing(), len(links), "files are symbolic links")
    assert stop[0] == 0 and codes == [0] * 3
    broken = []
    for snapshot in sorted(glob.glob(place.saved + "/snapshot-*")):
        try:
            saved = holdfast.open_snapshot(snapshot)
            assert all(saved[key] == block for key, block in BLOCKS.items())
        except holdfast.Error as error:
            broken.append(str(error))
    return (
        broken
        and f"the job closed with success, but {len(broken)} snapshots are broken: {broken[-1]}"
    )


main(scenario)
