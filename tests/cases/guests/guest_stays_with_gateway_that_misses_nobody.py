"""A guest stays for good with a gateway that is cut off together with the only rank that it watches.

The gateway misses no heartbeat, and is not the primary of the guest's key. The guest, on a host of
its own, reaches every rank, and the job serves on without the two.
With --control the gateway's node is cut off alone.
"""

# Needs: root.

import time

from job import opened
from lab import CONTROL, put, run, say

NODES = 12


def scenario(lab):
    lab.wire(NODES + 1)
    lab.launch(NODES, memory="100MiB")
    (guest,) = opened([lab.spawn(None, NODES)])
    peer = lab.sh(NODES, "ss", "-Htn", "state", "established").split()[3]
    gateway = int(peer.split(":")[0].split(".")[-1]) - 1
    island = [gateway] if CONTROL else [gateway, (gateway - 1) % NODES]
    key = lab.key_where("key", lambda holders: not set(holders) & set(island))
    others = ", ".join(f"10.9.0.{node + 1}" for node in range(NODES) if node not in island)
    for node in island:
        lab.hosts[node].nft(f"""table ip cut {{
            chain i {{ type filter hook input priority 0; ip saddr {{ {others} }} drop; }}
            chain o {{ type filter hook output priority 0; ip daddr {{ {others} }} drop; }}
        }}""")
    ends, end = [], time.monotonic() + 32
    while time.monotonic() < end and "ok" not in ends:
        ends.append(guest(put, key, 8)[0])
    say(ends)
    return "ok" not in ends and f"all {len(ends)} puts of the guest failed"


if __name__ == "__main__":
    run(scenario)
