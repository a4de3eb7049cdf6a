"""While rank 0 is restarted more often than a save takes, the job saves nothing."""

# Rank 4's file takes 3 s. The control restarts rank 2 as often.

import time

import holdfast
from saving import CONTROL, HOLDFAST, main, until
from slow_disk import on_sync

VICTIM = 2 if CONTROL else 0


def scenario(place):
    slow = 'if (atoi(getenv("HOLDFAST_RANK")) == 4) sleep(3)'
    serve, settings = [*on_sync(place, slow), HOLDFAST, "serve"], place.saving(snapshot_every=1)
    servers = place.ranks(6, serve, **settings)
    until(lambda: place.tool("put", "k", "v")[0] == 0, "the job")
    for restarts in range(1, 26):
        servers[VICTIM].kill(), servers[VICTIM].wait()
        servers[VICTIM] = place.rank(VICTIM, 6, serve, restarts=restarts, **settings)
        time.sleep(1.2)
        is_saved = any("partial" not in name for name in place.listing())
        if is_saved and "k" in holdfast.open_snapshot(place.saved):
            return print("saved after", restarts, "restarts")
    print(place.listing(), place.tool("events")[1])
    return "nothing was saved in 30 s"


main(scenario)
