"""Servers that get SIGTERM during a restore exit without handing over, which stops the job for good.

Five of nine get it while another's disk is slow. In the control they get it after the restore.
"""

import time

from loading import KEYS, keys_served, start_servers, until_touched
from saving import CONTROL, main, until


def scenario(place):
    servers = start_servers(place, 9, until_touched(place, "go"))
    until(lambda: place.status()["data"]["keys"] > KEYS / 2, "most of the keys")
    if CONTROL:
        place.touch("go")
        until(lambda: keys_served(place) == KEYS, "the restore's end")
    time.sleep(1)
    for server in servers[:5]:
        server.terminate()
    time.sleep(2)
    place.touch("go")
    end = time.time() + 15
    while time.time() < end:
        have_left = all(server.poll() is not None for server in servers[:5])
        if have_left and keys_served(place) == KEYS:
            return None
        time.sleep(0.2)
    print("exit codes", [server.poll() for server in servers])
    return keys_served(place) != KEYS and place.tool("status")[1]


main(scenario)
