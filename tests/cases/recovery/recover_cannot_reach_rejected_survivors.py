"""`recover` cannot reach survivors that a firewall made look dead."""

# Needs: root.

import subprocess
import time

from job import run
from network import LIBC, NEWNET, check
from place import CONTROL, until

NEAR, FAR = [0, 1, 2, 3, 4], [5, 6]
KEYS = [f"k{n}" for n in range(40)]


def address(rank):
    return f"127.77.0.{rank + 1}"


def firewall(fate):
    near = ", ".join(["127.0.0.1", *map(address, NEAR)])  # The commands run on the near side.
    far = ", ".join(map(address, FAR))
    rules = "".join(
        f"ip saddr {{ {a} }} ip daddr {{ {b} }} {fate};" for a, b in [(near, far), (far, near)]
    )
    table = f"table ip cut {{ chain arriving {{ type filter hook input priority 0; {rules} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def recover(job, *words):
    code, text = job.tool("recover", *words)
    print("$ holdfast recover", *words, f"\n{text}\nexit code {code}")
    return code


def scenario(job):
    check(LIBC.unshare(NEWNET))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    ranks = job.launch(
        7, lambda r: {"domain": "far" if r in FAR else "near", "address": address(r), "log": "off"}
    )
    assert all(isinstance(ranks[0]("put", key, b"old"), int) for key in KEYS)

    firewall("drop" if CONTROL else "tcp flags & rst == 0 reject with tcp reset")
    until(lambda: ranks[0]("down_ranks") == FAR, "the suspension")
    time.sleep(1)
    for rank in NEAR:
        ranks[rank].kill()
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    for _ in range(5):
        time.sleep(2)
        if recover(job, "--dead", "near") == 0:
            assert until(lambda: ranks[FAR[0]]("get", KEYS[0]) != "Unavailable", "the key")
            return None
    assert all(ranks[rank].process.poll() is None for rank in FAR)
    return (
        "a domain that has a copy of every key runs on a whole network, and recover cannot reach it"
    )


run(scenario)
