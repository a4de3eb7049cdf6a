"""With two seats left, `recover` demands an answer from a node that an earlier `recover` declared dead."""

# The rule: nodes that `status` lists as dead can be left out, if the job has a shared record.
# The control names both nodes.

from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    servers = place.ranks(3, [HOLDFAST, "serve"])
    until(lambda: place.tool("put", "k", "v")[0] == 0, "the job")
    servers[0].kill(), servers[0].wait()
    assert place.tool("recover", "--dead", "n0")[0] == 0
    servers[2].kill(), servers[2].wait()
    code, text = place.tool("recover", "--dead", "n2", *(["n0"] if CONTROL else []))
    print(text)
    return code != 0 and text


main(scenario)
