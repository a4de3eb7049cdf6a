"""A job of twelve nodes, and a guest whose gateway can be cut off with the only rank that it watches."""

from job import opened
from lab import CONTROL

NODES = 12


def start(lab):
    """Gives the guest, and the nodes to cut off. The first of them is its gateway's."""
    lab.wire(NODES + 1)
    lab.launch(NODES, memory="100MiB")
    (guest,) = opened([lab.spawn(None, NODES)])
    peer = lab.sh(NODES, "ss", "-Htn", "state", "established").split()[3]
    gateway = int(peer.split(":")[0].split(".")[-1]) - 1
    return guest, [gateway] if CONTROL else [gateway, (gateway - 1) % NODES]


def cut_off(lab, island):
    others = ", ".join(f"10.9.0.{node + 1}" for node in range(NODES) if node not in island)
    for node in island:
        lab.hosts[node].nft(f"""table ip cut {{
            chain i {{ type filter hook input priority 0; ip saddr {{ {others} }} drop; }}
            chain o {{ type filter hook output priority 0; ip daddr {{ {others} }} drop; }}
        }}""")
