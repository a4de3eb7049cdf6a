"""`holdfast serve --stop` exits with 0 though the job has closed without its last snapshot."""

# A script then submits its next job, which starts from an older snapshot or empty. The save fails because all
# holders of a range have died. The control kills none.

from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    servers = place.ranks(9, [HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "state", "final")[0] == 0, "the job")
    victims = [] if CONTROL else place.holders("state")
    for rank in victims:
        servers[rank].kill()
    code, said = place.tool("serve", "--stop")
    codes = [server.wait(60) for rank, server in enumerate(servers) if rank not in victims]
    print(code, said, codes, place.listing())
    assert set(codes) == {0 if CONTROL else 1}
    return code != codes[0] and f"--stop exited with {code}, and the servers with {codes[0]}"


main(scenario)
