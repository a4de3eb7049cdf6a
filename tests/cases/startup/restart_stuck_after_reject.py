"""A rank that restarts while a firewall briefly rejects its node never rejoins, and fails with a
false message.
"""

# Needs: root.

import json
import subprocess
import sys
import time

import two_hosts


def scenario(hosts):
    ranks = [hosts.serve(0, rank, 5) for rank in range(5)]
    time.sleep(2)
    assert hosts.tool(1, "put", "k", "1")[0] == 0
    ranks[4].kill()
    time.sleep(2)
    hosts.firewall("drop" if "--control" in sys.argv else "reject with tcp reset")
    restart = hosts.start(
        1,
        [two_hosts.BUILD + "/bin/holdfast", "serve"],
        stderr=subprocess.PIPE,
        rank=4,
        size=5,
        node="spare",
        address="10.91.0.2",
        timeout=30,
    )
    time.sleep(2)
    hosts.firewall(None)
    for _ in range(80):
        code, said = hosts.tool(1, "status", "--json", "--interval", "0.1")
        assert code == 0, said
        if json.loads(said)["ranks"]["up"] == 5:
            return None
        if restart.poll() is not None:
            return f"the job runs, but the restart exited with {restart.returncode}: {restart.stderr.read().decode().strip().splitlines()[-1]}"
        time.sleep(0.5)
    return "the restart never joined"


two_hosts.run(scenario)
