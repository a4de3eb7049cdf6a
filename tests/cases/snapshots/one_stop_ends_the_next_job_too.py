"""One `serve --stop` from a host that shares only the directory also stops the script's next job."""

# Needs: root.
# Each rank runs `serve` twice in turn. The stop is given while the first job runs, from a login
# node whose packets do not reach them. In the control it is given on the ranks' host.

import time

from network import Switch
from saving import CONTROL, HOLDFAST, main, until

TWICE = ["sh", "-c", '"$0" serve; touch "$ROOT/first-$HOLDFAST_RANK"; exec "$0" serve', HOLDFAST]


def scenario(place):
    switch = Switch("10.91.0.1/16")
    login = switch.plug("login")
    login.connect("10.91.1.1/16")
    switch.ip("link set login nomaster")
    servers = place.ranks(3, TWICE, address="10.91.0.1")
    until(lambda: place.tool("put", "k", "v")[0] == 0, "the job")
    print(place.tool("serve", "--stop", prefix=() if CONTROL else login.prefix))
    until(lambda: all(place.has(f"first-{rank}") for rank in range(3)), "the first job's end")
    time.sleep(3)
    codes = [server.poll() for server in servers]
    return codes != [None] * 3 and f"the second job has been stopped too: {codes}"


main(scenario)
