"""A restore times out on every rank if one node's reads hang, though all others can read every file.

The control's reads succeed.
"""

from loading import KEYS, keys_served, start_servers, until_touched
from saving import CONTROL, main, until


def scenario(place):
    on_read = ";" if CONTROL else until_touched(place, "never")
    healthy = start_servers(place, 9, on_read, timeout=12)[:-1]

    def ended():
        return [server for server in healthy if server.poll() is not None]

    until(lambda: ended() or keys_served(place) == KEYS, "the restore's end")
    return ended() and "a healthy rank ended: " + ended()[0].output().splitlines()[-1]


main(scenario)
