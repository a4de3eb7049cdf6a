"""A guest that reaches every rank, and whose gateway is cut off from a job that serves on."""

from cuts import spoil
from job import opened
from place import until

NODES = 6


def strand_a_guest(lab):
    """Returns the guest and its gateway's rank, once the others have found that down."""
    lab.wire(NODES + 1)
    ranks = lab.launch(NODES, memory="100MiB", retry_for=60)
    (guest,) = opened([lab.spawn(None, NODES)])
    assert isinstance(guest("put", "key", b"value"), int)
    peer = lab.sh(NODES, "ss", "-Htn", "state", "established").split()[3]
    gateway = int(peer.split(":")[0].split(".")[-1]) - 1
    others = set(range(NODES)) - {gateway}
    for other in others:
        spoil(lab, gateway, other)
    until(lambda: all(ranks[r]("down_ranks") == [gateway] for r in others), "a suspension", 120)
    return guest, gateway
