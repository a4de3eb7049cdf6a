"""`recover` exits with 0 though no range serves, as a silent node was not named."""

# A write needs two chassis. The second has one node dead and one paused. The control wakes that.

import signal

from saving import CONTROL, HOLDFAST, main, until

DOMAINS = [0, 0, 0, 0, 0, 1, 1]
SIZE = len(DOMAINS)


def scenario(place):
    servers = [
        place.rank(rank, SIZE, [HOLDFAST, "serve"], node=f"n{rank}", domain=f"d{domain}")
        for rank, domain in enumerate(DOMAINS)
    ]
    until(lambda: place.tool("put", "k", "v")[0] == 0, "the job")
    place.until_safe(SIZE)
    servers[6].kill(), servers[6].wait()
    assert place.tool("recover", "--dead", "n6")[0] == 0
    servers[5].send_signal(signal.SIGSTOP)
    until(lambda: "suspended" in place.tool("events")[1], "the suspension")
    if CONTROL:
        servers[5].send_signal(signal.SIGCONT)
    code, text = place.tool("recover", "--dead", "n6")
    print(text)
    assert code == 0 or (not CONTROL and "still do not serve" in text)
    return code == 0 and place.tool("get", "k")[0] != 0 and "recover succeeded, and a get fails"


main(scenario)
