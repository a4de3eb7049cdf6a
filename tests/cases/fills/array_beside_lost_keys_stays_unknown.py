"""In a range whose older keys are lost, put_array and erase_array end Unknown at every repeat."""

# Needs: root.
# The control resets the lost keys first.

import numpy

from lab import CONTROL, get, run, timed
from place import until
from unfilled import KEY, launch, lose_holders, stock  # noqa: F401 - the ranks run stock.


def put_and_erase(store):
    put = timed(store.put_array, KEY, numpy.arange(3))[0]
    found = store.get_array(KEY).tolist()
    return put, found, timed(store.erase_array, KEY)[0], store.get_array(KEY)


def scenario(job):
    holders, writer = launch(job)
    lose_holders(job, holders)
    job.tool("recover", *["--reset-lost"] * CONTROL, "--dead", *(f"n{node}" for node in holders))
    until(lambda: writer(get, KEY)[0] == ("ok" if CONTROL else "Lost"), "the recovery")
    got = [writer(put_and_erase) for _ in range(2)]
    return got != [("ok", [0, 1, 2], "ok", None)] * 2 and f"two tries gave {got}"


if __name__ == "__main__":
    run(scenario)
