"""A guest stays for good with a suspended gateway whose path to the job drops large packets.

The guest, on a host of its own, reaches every rank, and the job serves on without that node.
With --control the path drops all packets.
"""

# Needs: root.

import time

from job import opened
from lab import CONTROL, put, run, say

NODES = 12


def scenario(lab):
    lab.wire(NODES + 1)
    ranks = lab.launch(NODES, memory="100MiB")
    (guest,) = opened([lab.spawn(None, NODES)])
    assert guest(put, "key", 5000)[0] == "ok"
    peer = lab.sh(NODES, "ss", "-Htn", "state", "established").split()[3]
    gateway = int(peer.split(":")[0].split(".")[-1]) - 1
    rule = f"10.9.0.1-10.9.0.{NODES} meta length > {0 if CONTROL else 1400} drop"
    lab.hosts[gateway].nft(f"""table ip cut {{
        chain i {{ type filter hook input priority 0; ip saddr {rule}; }}
        chain o {{ type filter hook output priority 0; ip daddr {rule}; }}
    }}""")
    healthy = ranks[(gateway + 1) % NODES]
    ends, end = [], time.monotonic() + 32
    while time.monotonic() < end and "ok" not in ends:
        healthy("put_many", [(f"other{n}", bytes(5000)) for n in range(50)])
        ends.append(guest(put, f"key{len(ends)}", 5000)[0])
    say(ends, "through rank", gateway, "with these down:", healthy("down_ranks"))
    if "ok" in ends:
        return None
    assert any(healthy(put, "key", 5000)[0] == "ok" for _ in range(3))
    return f"the job serves, but all {len(ends)} puts of the guest failed"


if __name__ == "__main__":
    run(scenario)
