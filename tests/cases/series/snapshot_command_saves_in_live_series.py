"""`holdfast snapshot` saves one job into the series of another that runs, which then resumes from it.

The job that is saved has no series, and the shell still has the other's HOLDFAST_SNAPSHOT_DIR.
The control's shell names a new directory. A refusal is no fault.
"""

from saving import CONTROL, HOLDFAST, main


def scenario(place):
    scratch = place.root + "/scratch"
    ranks = place.ranks(3, [HOLDFAST, "serve"], **place.saving())
    place.ranks(3, [HOLDFAST, "serve"], dir=scratch)
    assert place.tool("put", "owner", "forecast", timeout=60)[0] == 0
    assert place.tool("put", "owner", "scratch", dir=scratch, timeout=60)[0] == 0
    assert place.tool("snapshot")[0] == 0
    shells = place.root + "/other" if CONTROL else place.saved
    print(*place.tool("snapshot", "--dir", scratch, snapshot_dir=shells))
    for rank in ranks:
        rank.kill()
    for rank in ranks:
        rank.wait()
    found = place.next_run_reads("owner")
    return found != [b"forecast"] and f"the forecast's next run has {found}"


main(scenario)
