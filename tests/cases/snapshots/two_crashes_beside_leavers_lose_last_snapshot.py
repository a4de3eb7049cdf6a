"""The crash of the last two ranks at work costs the last snapshot, though six have only just left.

Control: the six call `close`.
"""

import time

from saving import CONTROL, main, until

MODEL = f"""
import holdfast, time
store = holdfast.open(retry_for=30)
store.put(f"key{{store.rank}}", b"acknowledged")
store.put(f"block{{store.rank}}", bytes(400_000))
store.barrier("stored")
print("STORED")
if store.rank < 2: time.sleep(100)
store.{"close" if CONTROL else "leave"}()
"""


def scenario(place):
    ranks = place.ranks(8, place.python(MODEL), snapshot_dir=place.saved)
    until(lambda: all("STORED" in rank.output() for rank in ranks), "the puts")
    time.sleep(0.5)
    for rank in ranks[:2]:
        rank.kill()
    codes = [rank.wait(100) for rank in ranks[2:]]
    found = {place.tool("get", f"key{rank}", "--snapshot", place.saved) for rank in range(8)}
    return (any(codes) or found != {(0, "acknowledged")}) and f"exit codes {codes}; {found}"


main(scenario)
