"""A rank 0 that is restarted more often than the job saves puts the periodic saves off."""

# It is down too briefly for rank 1 to take over. The control restarts rank 2.

import time

from saving import CONTROL, HOLDFAST, main, until

EVERY, VICTIM = 6, 2 if CONTROL else 0


def scenario(place):
    serve, settings = [HOLDFAST, "serve"], place.saving(snapshot_every=EVERY)
    servers = place.ranks(5, serve, **settings)
    until(lambda: place.tool("put", "k", "v")[0] == 0, "the job")
    for restarts in range(1, 11):
        time.sleep(EVERY - 2)
        if any("partial" not in name for name in place.listing()):
            return None
        servers[VICTIM].kill(), servers[VICTIM].wait()
        servers[VICTIM] = place.rank(VICTIM, 5, serve, restarts=restarts, **settings)
    print(place.listing(), *(each.output() for each in servers))
    return f"nothing was saved in {10 * (EVERY - 2)} s"


main(scenario)
