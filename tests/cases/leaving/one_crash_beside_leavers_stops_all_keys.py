"""One crash while most ranks hand over stops every key for good, though the ranks that leave still run and have the copies.

Nine of twelve ranks finish and call `leave`. One of the other three is killed meanwhile.

Promise: docs/recovery.md: a job of five nodes in three domains handles two failures by itself, and a
rank that leaves "serves on" if none can take its copies.
Control: the nine call `close`.
"""

# Expected to fail in some runs: bug 2551.

import time

from saving import CONTROL, main, until

MODEL = f"""
import holdfast, time
store = holdfast.open(retry_for=60)
for n in range(40): store.put(f"{{store.rank}}/{{n}}", bytes(400_000))
store.barrier("stored")
print("STORED")
if store.rank < 3: time.sleep(100)
store.{"close" if CONTROL else "leave"}()
"""


def scenario(place):
    ranks = place.ranks(12, place.python(MODEL))
    until(lambda: all("STORED" in rank.output() for rank in ranks), "the puts")
    time.sleep(0.05)
    ranks[1].kill()
    end = time.time() + 35
    while place.tool("get", "absent")[0] != 2 or place.tool("status")[0] != 0:
        if time.time() > end:
            running = sum(rank.poll() is None for rank in ranks)
            print(place.tool("status")[1])
            return running >= 5 and f"keys are unavailable after 35 s, and {running} ranks run"
    return None


main(scenario)
