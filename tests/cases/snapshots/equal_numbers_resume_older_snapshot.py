"""Two snapshots of a series get one number, and the next job silently resumes from the older.

A program saves each cycle as `snapshot-CYCLE` in its job's snapshot directory. The job of cycle 1
closes, and so saves `snapshot-000002`. The next job resumes from that, saves cycle 2 as `snapshot-2`,
which succeeds, and is then killed. Both names have the number 2. A third job, or a reader, takes
whichever the directory happens to list first, and says nothing: half of the time cycle 2 is gone.
The script tries several cycles, as that order depends on the names. Some file systems list the newest
entry first, so in odd cycles the job's own snapshot is moved out and back.

Promise: V9 (no job falls back by itself, and a newest snapshot in doubt fails `open` and readers), and
docs/snapshots.md ("Holdfast never silently uses older data").
Cause, by reading: `series_number` (snapshot/series_entries.cpp) accepts a number with or without
leading zeros, but `refuse_if_taken` (snapshot/save.cpp) compares only names. `list_series` sorts by the
number alone, though the origins show which of the two descends from the other.
With --control the program's numbers are ten times its cycles, so that none is used twice.
Needs: nothing.
"""

import glob
import os

import holdfast
from saving import CONTROL, HOLDFAST, main


def run_cycle(place, series, cycle, is_killed):
    """Gives whether its snapshot was saved."""
    settings = {
        "dir": f"{place.dir}-{cycle}-{is_killed}",
        "snapshot_dir": series,
        "restore": series,
    }
    rank = place.rank(0, 1, [HOLDFAST, "serve"], **settings)
    with holdfast.attach(dir=settings["dir"], timeout=30, retry_for=30) as store:
        store.put("cycle", b"%d" % cycle)
        try:
            store.snapshot(f"{series}/snapshot-{10 * cycle if CONTROL else cycle}").wait()
        except holdfast.InvalidArgument:  # It may refuse a number that is taken.
            return False
    if is_killed:
        rank.kill()
    else:
        assert place.tool("serve", "--stop", dir=settings["dir"])[0] == 0
    rank.wait(30)
    return True


def scenario(place):
    for cycle in range(2, 14):
        place.saved = f"{place.root}/saved-{cycle}"
        assert run_cycle(place, place.saved, cycle - 1, is_killed=False)
        if not run_cycle(place, place.saved, cycle, is_killed=True):
            continue
        for own in glob.glob(place.saved + "/snapshot-0*") if cycle % 2 else []:
            os.rename(own, place.root + "/away")
            os.rename(place.root + "/away", own)
        try:
            if holdfast.open_snapshot(place.saved)["cycle"] == b"%d" % cycle:
                continue
        except holdfast.Error:  # It may refuse to choose.
            continue
        (found,) = place.next_run_reads("cycle", nodes=1)
        return (
            f"cycle {cycle} was saved, but of {place.listing()} the next job got cycle {int(found)}"
        )


main(scenario)
