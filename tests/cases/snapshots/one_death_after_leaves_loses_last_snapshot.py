"""Once ranks have left, one death costs the job its last snapshot, though others hold every key."""

import os

from saving import CONTROL, main, until

SIZE = 6
PROGRAM = """
import holdfast, os, time
store = holdfast.open()
store.put(f"result/{store.rank}", b"done")
store.barrier("all-stored")
if store.rank >= %d:
    store.%s()
else:
    print("WAITING")
    while not os.path.exists(os.environ["ROOT"] + "/go"): time.sleep(0.01)
    store.%s()
"""


def one_job(place, staying, ending, leaving):
    saved = place.saved = f"{place.root}/saved-{staying}-{ending}-{leaving}"
    ranks = place.ranks(SIZE, place.python(PROGRAM % (staying, leaving, ending)), **place.saving())
    going = SIZE - (max(staying, 3) if leaving == "leave" else staying)
    until(lambda: sum(rank.poll() == 0 for rank in ranks[staying:]) == going, "those that go")
    until(lambda: all("WAITING" in rank.output() for rank in ranks[:staying]), "those that stay")
    if not CONTROL:
        ranks[0].kill()
    place.touch("go")
    codes = [rank.wait(200) for rank in ranks]
    os.remove(place.root + "/go")
    print(staying, "stay and", ending, "| exit codes", codes, "|", saved, place.listing())
    keys = [f"result/{rank}" for rank in range(SIZE)]
    return not any(codes[1:]) and place.next_run_reads(*keys) == [b"done"] * SIZE


def scenario(place):
    # Of three, the two survivors are too few for a range to serve. Of two, one is no council.
    for staying, ending, leaving in (
        (3, "leave", "leave"),
        (2, "close", "leave_after_error"),
        (2, "close", "leave"),
        (3, "close", "leave"),
    ):
        if not one_job(place, staying, ending, leaving):
            return f"{staying} ranks had every key, one was killed, and nothing was saved"


main(scenario)
