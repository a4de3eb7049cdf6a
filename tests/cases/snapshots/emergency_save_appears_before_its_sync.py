"""The save that `launch` makes as Slurm ends its job has its final name while it is not yet synced.

The control makes an ordinary save.
"""

# Expected to fail: bug 3000.

import slow_disk
from loading import until_touched
from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    hold = f'fclose(fopen("{place.root}/syncing", "w")); {until_touched(place, "go")}'
    place.ranks(3, [*slow_disk.on_sync(place, hold), HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "key", "value")[0] == 0, "a put")
    place.until_safe(3)
    save = place.start([HOLDFAST, "snapshot", *([] if CONTROL else ["--hasty"])])
    until(lambda: place.has("syncing"), "a sync")
    has_appeared = "snapshot-000001" in place.listing()
    place.touch("go")
    assert save.wait(100) == 0, save.output()
    return has_appeared and "the snapshot appeared before its files were synced"


main(scenario)
