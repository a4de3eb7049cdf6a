"""A range's file is synced only at its end, so on a slow disk a save that advances is given up."""

# The save fails after ten minutes in one sync. This looks at how much each sync has to write.

from pathlib import Path

from saving import CONTROL, main
from slow_disk import on_sync

RANK = f"""
import holdfast
with holdfast.open() as store:
    for index in range({1 if CONTROL else 1600}): store.put(str(index), bytes(64 << 10))
"""
NOTE_SIZE = r'fprintf(stderr, "SYNC %ld\n", lseek(file, 0, SEEK_CUR))'


def scenario(place):
    command = [*on_sync(place, NOTE_SIZE), *place.python(RANK)]
    rank = place.rank(0, 1, command, **place.saving(memory="1G"))
    assert rank.wait(100) == 0 and Path(place.saved, "snapshot-000001").exists(), rank.output()
    lines = rank.output().splitlines()
    sizes = [0] + [int(line.split()[1]) for line in lines if line.startswith("SYNC")]
    steps = [(sizes[n + 1] - sizes[n]) >> 20 for n in range(len(sizes) - 1)]
    print("MiB in each sync:", steps)
    return (steps[0] > 4 or max(steps) > 40) and "one sync wrote much of the file"


main(scenario)
