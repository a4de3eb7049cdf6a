"""On a slow link, a put that is repeated through a new attachment never goes on from its pieces.

So a task that attaches, puts and is run again after each error never ends. In the control all
tries share one attachment.
"""

# Needs: root.

import random

from lab import CONTROL, MiB, run, timed

TRIES = 8


def put(store):
    return timed(store.put, "key", random.Random(1).randbytes(24 * MiB))[0]


def scenario(lab):
    lab.launch(8, wired=True)
    lab.shape(0, 80)
    for n in range(TRIES):
        if n == 0 or not CONTROL:
            guest = lab.spawn(None, node=0)
            assert guest.answer() == "open"
        print(got := guest(put))
        if got == "ok":
            return None
        assert got in ("Unknown", "Unavailable"), got
    return f"{TRIES} puts of the same bytes failed, though two have time for them"


if __name__ == "__main__":
    run(scenario)
