"""One kill during the last save loses it, if all but three ranks had ended by `leave`."""

# Eight nodes in four domains end together: five leave, three close. One of the three is killed as
# the last snapshot is written. In the control all eight close.

import time

from saving import CONTROL, main, until

MODEL = f"""
import holdfast, os, time
root = os.environ["ROOT"]
store = holdfast.open(retry_for=30)
for key in range(20): store.put(f"{{store.rank}}/{{key}}", bytes(1 << 20))
open(f"{{root}}/stored.{{store.rank}}", "w").close()
while not os.path.exists(f"{{root}}/go"): time.sleep(0.002)
if store.rank in (2, 3, 7) or {CONTROL}:
    time.sleep(0.3)
    store.close()
else:
    store.leave()
"""


def scenario(place):
    ranks = [
        place.rank(rank, 8, place.python(MODEL), domain=f"d{rank % 4}", snapshot_dir=place.saved)
        for rank in range(8)
    ]
    until(lambda: all(place.has(f"stored.{rank}") for rank in range(8)), "the puts")
    place.touch("go")
    until(place.partial, "the last save")
    ranks[3].kill()
    began = time.time()
    ranks[3].wait()
    time.sleep(5)
    print("still running after 5 s:", [rank for rank in range(8) if ranks[rank].poll() is None])
    codes = [rank.wait(200) for rank in ranks]
    print(place.tool("events")[1], codes, place.listing(), sep="\n")
    if not any("partial" not in name for name in place.listing()):
        return f"one crash lost the last snapshot, after {time.time() - began:.0f} s"


main(scenario)
