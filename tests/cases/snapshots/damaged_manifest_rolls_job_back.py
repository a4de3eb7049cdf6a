"""One wrong bit in the newest manifest makes the next run start from an older snapshot, and exit with 0.

Control: the bit is in a range's file.
"""

from pathlib import Path

from saving import CONTROL, main

CYCLE = """
import holdfast
with holdfast.open() as store: print("CYCLE", store.add("cycle", 1))
"""


def scenario(place):
    for _ in range(2):
        assert place.run(1, CYCLE, **place.saving()).wait(60) == 0
    (file,) = Path(place.saved, "snapshot-000002").glob("range-*" if CONTROL else "manifest")
    content = bytearray(file.read_bytes())
    content[-10] ^= 1
    file.write_bytes(content)
    third = place.run(1, CYCLE, **place.saving())
    return third.wait(60) == 0 and "CYCLE 3" not in third.output() and third.output()


main(scenario)
