"""Draining the last rank at work closes the job at once, if that rank is writing all the time."""

# The job should wait 30 s for its restart. In the control the rank only reads.

import time

from saving import CONTROL, main, until

PROGRAM = f"""
import holdfast, os
with holdfast.open(retry_for=20) as store:
    if store.add("ready") == store.size: open(os.environ["ROOT"] + "/ready", "w").close()
    while store.rank == 3: store.{"get" if CONTROL else "add"}("steps")
"""


def scenario(place):
    ranks = place.ranks(6, place.python(PROGRAM))
    until(lambda: place.has("ready"), "all ranks run")
    time.sleep(2)
    code, said = place.tool("drain", "n3")
    assert ranks[3].wait(20) != 0, "the drained rank was not told"
    time.sleep(2)
    if any(rank.poll() is not None for rank in ranks if rank is not ranks[3]):
        return f"the job closed with rank 3's work undone; drain said: {said}"
    assert code == 0, said


main(scenario)
