"""A server that is drained during a restore exits with 1, and says that it was closed or replaced.

In the control it is drained after the restore, and exits with 0.
"""

import subprocess
from contextlib import suppress

from loading import KEYS, keys_served, start_servers, until_touched
from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    servers = start_servers(place, 9, until_touched(place, "go"))
    if CONTROL:
        place.touch("go")
        until(lambda: keys_served(place) == KEYS, "the restore's end")
    drain = place.start([HOLDFAST, "drain", "n1"])
    with suppress(subprocess.TimeoutExpired):
        servers[1].wait(10)
    place.touch("go")
    assert drain.wait(60) == 0, drain.output()
    return servers[1].wait(60) != 0 and servers[1].output().splitlines()[-1]


main(scenario)
