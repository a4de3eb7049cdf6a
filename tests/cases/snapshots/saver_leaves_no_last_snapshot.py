"""If rank 0 goes while the others close, there is no last snapshot and no error."""

import sys

from saving import CONTROL, main

PROGRAM = """
import holdfast, os, time
with holdfast.open() as store:
    store.put(f"result/{store.rank}", b"done")
    store.barrier("all-stored")
    if store.rank == %d:
        time.sleep(2)  # It goes on alone, say to write a report, while the others wait in close.
        %s
print("CLOSED WITHOUT ERROR")
"""


def scenario(place):
    odd_one = 4 if CONTROL else 0
    ending = (
        "store.leave(); os._exit(0)"
        if "--leave" in sys.argv
        else "raise RuntimeError('the report failed')"
    )
    ranks = place.ranks(6, place.python(PROGRAM % (odd_one, ending)), **place.saving())
    codes = [rank.wait(100) for rank in ranks]
    closed = sum("CLOSED WITHOUT ERROR" in rank.output() for rank in ranks)
    print("exit codes", codes, "| closes without error:", closed, "| snapshots:", place.listing())
    values = place.next_run_reads(*[f"result/{rank}" for rank in range(6)])
    print("the next run reads", values)
    if closed == 5 and None in values:
        return (
            "all five closes succeeded, nothing was saved or logged, and the next run starts empty"
        )


main(scenario)
