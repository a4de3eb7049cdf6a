"""If two nodes are cut off from the others, but not from its own host, `serve --stop` exits with 0 before the last snapshot."""

# Needs: root.
# It shows in most runs, and only if the cut comes just after the start.
# As bug 751, with a cut for the pause. All ranks are servers. In the control the two are cut off from every host.

import glob
import subprocess
import time

from lab import CONTROL, run
from place import HOLDFAST, Place, until

NODES = 9
CUT = 6, 7


def scenario(job):
    saved = job.root + "/saved"
    job.wire(NODES)
    job.size, job.per_node, job.domains, job.settings = NODES, 1, 3, {"snapshot_dir": saved}
    for rank in range(NODES):
        job.spawn(rank, program=[HOLDFAST, "serve"])
    until(lambda: Place.tool(job, "put", "key", "value")[0] == 0, "the start")
    others = "10.9.0.0/16" if CONTROL else "10.9.0.0/24"
    for node in CUT:
        job.hosts[node].nft(
            f"""table ip cut {{
            chain i {{ type filter hook input priority 0; iifname "eth0" ip saddr {others} drop; }};
            chain o {{ type filter hook output priority 0; oifname "eth0" ip daddr {others} drop; }}; }}\n"""
        )
    began = time.time()
    job.tool_seconds = 6
    try:
        code, said = Place.tool(job, "serve", "--stop")
    except subprocess.TimeoutExpired:
        return print("--stop still waits")
    listing = glob.glob(saved + "/snapshot-??????")
    print(f"--stop: {code} {said!r} after {time.time() - began:.1f} s", listing)
    return code == 0 and not listing and "--stop succeeded with no last snapshot"


if __name__ == "__main__":
    run(scenario)
