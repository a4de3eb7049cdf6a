"""Without a council, the job closes with no last snapshot and no error."""

import signal

from saving import CONTROL, main, until

PROGRAM = """
import holdfast, os, time
with holdfast.open() as store:
    store.put(f"result/{store.rank}", b"done")
    print("STORED")
    while not os.path.exists(os.environ["ROOT"] + "/go"): time.sleep(0.01)
print("CLOSED WITHOUT ERROR")
"""


def scenario(place):
    size = 5
    ranks = place.ranks(size, place.python(PROGRAM), **place.saving())
    until(lambda: all("STORED" in rank.output() for rank in ranks), "the puts")
    dead = (ranks[::-1] if CONTROL else ranks)[: (size + 1) // 2]
    for rank in dead:
        rank.send_signal(signal.SIGSTOP)
    for rank in dead:
        rank.kill()
    place.touch("go")
    living = [rank for rank in ranks if rank not in dead]
    codes = [rank.wait(150) for rank in living]
    print(
        "exit codes",
        codes,
        "| snapshots:",
        place.listing(),
        *[rank.output()[-400:] for rank in living],
        sep="\n",
    )
    if not place.listing() and not any(codes):
        return "the job closed with no last snapshot, and no close failed"


main(scenario)
