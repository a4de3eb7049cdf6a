"""`close` succeeds on a rank that is drained in it, while the job runs on with no last snapshot."""

import time

from saving import CONTROL, main, until

MODEL = """
import glob, holdfast, os, time
root = os.environ["ROOT"]
store = holdfast.open(retry_for=20)
rank = store.rank
open(f"{root}/open.{rank}", "w").close()
while rank and not os.path.exists(root + "/go"): time.sleep(0.05)
store.put(f"result/{rank}", b"1")
store.close()
if rank == 0: print("CLOSED with", glob.glob(root + "/saved/snapshot-*"))  # It would now read the results.
"""


def scenario(place):
    ranks = place.ranks(7, place.python(MODEL), snapshot_dir=place.saved)
    until(lambda: all(place.has(f"open.{rank}") for rank in range(7)), "open")
    time.sleep(1)
    assert place.tool("drain", "n6" if CONTROL else "n0")[0] == 0
    time.sleep(2)
    place.touch("go")
    ranks[0].wait(50)
    print(ranks[0].output())
    if "CLOSED with []" in ranks[0].output():
        return "close succeeded before the other ranks had finished, and with no snapshot"


main(scenario)
