"""A restore fails on every rank if one node's reads fail, though all others can read every file.

The control's reads succeed.
"""

from loading import KEYS, keys_served, start_servers
from saving import CONTROL, main, until


def scenario(place):
    healthy = start_servers(place, 9, ";" if CONTROL else "return errno = EIO, -1")[:-1]

    def ended():
        return [server for server in healthy if server.poll() is not None]

    until(lambda: ended() or keys_served(place) == KEYS, "the restore's end")
    return ended() and "a healthy rank ended: " + ended()[0].output().splitlines()[-1]


main(scenario)
