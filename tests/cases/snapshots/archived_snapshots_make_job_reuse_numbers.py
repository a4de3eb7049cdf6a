"""A job whose snapshots are moved out numbers its next from 1 again, so a resume takes an older one.

The operator archives a running job's work as the manual says, by moving its single snapshots out of
the directory. The job works on and closes. Its last snapshot gets the number 1 again, below those in
the archive. The operator then puts the archived ones back (or archives the last one too, and restores
from there). The next job and readers take the highest number, which is the old data, and say nothing.
Every write since the move is gone, though all snapshots are whole and the job closed with success.
By reading, the next job's rotation then removes the real last snapshot, as an ancestor's oldest.

Promise: V4 with V9 (the last snapshot has every write, and no job goes back by itself), V11 (any
snapshot can be moved), and docs/snapshots.md ("Holdfast never silently uses older data").
Cause, shown by the names: `next_number` (snapshot/series_entries.cpp) goes by what is in the directory
now and at the launch, and a store remembers no number that it has drawn. `newest_entry` does not
notice that a lower number is the same store's last snapshot, though its origin says so.
With --control the snapshots are copied to the archive, and only those that are missing are put back.
Needs: nothing.
"""

import os
import shutil

import holdfast
from saving import CONTROL, HOLDFAST, main


def scenario(place):
    archive = place.root + "/archive"
    ranks = place.ranks(3, [HOLDFAST, "serve"], **place.saving())
    with holdfast.attach(dir=place.dir, timeout=30, retry_for=30) as store:
        for hour in (1, 2, 3):
            store.put("hour", b"%d" % hour)
            assert place.tool("snapshot")[0] == 0
        os.mkdir(archive)
        archived = place.listing()
        for name in archived:
            (shutil.copytree if CONTROL else os.rename)(
                f"{place.saved}/{name}", f"{archive}/{name}"
            )
        store.put("hour", b"30")
    assert place.tool("serve", "--stop")[0] == 0
    assert [rank.wait(60) for rank in ranks] == [0] * 3
    print("archived", archived, "and the job has ended with", place.listing())

    for name in set(archived) - set(place.listing()):
        os.rename(f"{archive}/{name}", f"{place.saved}/{name}")
    try:
        holdfast.open_snapshot(place.saved)
    except holdfast.Error as error:  # It may refuse to choose.
        return print(error)
    (hour,) = place.next_run_reads("hour")
    return (
        hour != b"30" and f"the job ended at hour 30, and the next one resumes at hour {int(hour)}"
    )


main(scenario)
