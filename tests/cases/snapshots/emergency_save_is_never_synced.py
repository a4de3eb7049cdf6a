"""The save that `launch` makes as Slurm ends its job reports success with its files not synced.

The control makes an ordinary save.
"""

from pathlib import Path

import slow_disk
from saving import CONTROL, HOLDFAST, main, until

NOTE = 'sleep(1); fclose(fopen(getenv("SYNCED"), "w"))'


def scenario(place):
    serve = [*slow_disk.on_sync(place, NOTE), HOLDFAST, "serve"]
    notes = [Path(place.root, f"synced-{rank}") for rank in range(3)]
    for rank, note in enumerate(notes):
        place.rank(rank, 3, ["env", f"SYNCED={note}", *serve], **place.saving())
    until(lambda: place.tool("put", "key", "value")[0] == 0, "a put")
    place.until_safe(3)
    code, text = place.tool("snapshot", *([] if CONTROL else ["--hasty"]))
    assert code == 0, text
    return not all(note.exists() for note in notes) and "some rank has not synced its file"


main(scenario)
