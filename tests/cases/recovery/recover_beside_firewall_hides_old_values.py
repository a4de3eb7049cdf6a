"""A `recover` beside a firewall lets a later one serve old values without its flag."""

# Needs: root.

import subprocess
import sys
import time

from job import run
from network import LIBC, NEWNET, check
from place import CONTROL, until

NEAR, FAR, PAUSED, CRASHED = [0, 1, 2, 3, 4], [5, 6], 3, 4
# In place of a second `recover`, the survivors recover by themselves in `close`.
AT_CLOSE = "--at-close" in sys.argv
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
    return code, text


def scenario(job):
    check(LIBC.unshare(NEWNET))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    saved = job.root + "/saved"
    common = {"log": "off", "snapshot_dir": saved if AT_CLOSE else ""}
    ranks = job.launch(
        7, lambda r: {"domain": "far" if r in FAR else "near", "address": address(r), **common}
    )
    assert all(isinstance(ranks[0]("put", key, b"old"), int) for key in KEYS)

    paused = [] if AT_CLOSE else [PAUSED]
    for rank in paused:
        ranks[rank].pause()
    firewall("tcp flags & rst == 0 reject with tcp reset")
    until(lambda: ranks[0]("down_ranks") == paused + FAR, "the suspension")
    time.sleep(1)
    ranks[CRASHED].kill()
    until(lambda: CRASHED in ranks[0]("down_ranks"), "the death")
    print(job.tool("status")[1])
    if not CONTROL:
        assert recover(job, "--dead", f"n{CRASHED}")[0] == 0  # True, and it names nobody else.
    time.sleep(1)
    results = ranks[0]("put_many", [(key, b"new") for key in KEYS])
    acknowledged = [key for key, result in zip(KEYS, results) if isinstance(result, int)]
    print(len(acknowledged), "puts were acknowledged")

    dead = [rank for rank in NEAR if rank not in paused]
    for rank in dead:
        ranks[rank].kill()
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    for rank in paused:
        ranks[rank].resume()
    time.sleep(1)
    if AT_CLOSE:
        import holdfast

        for rank in FAR:
            ranks[rank].start("close", 25)
        print("close gave", answers := [ranks[rank].answer() for rank in FAR])
        if any(answers):
            return None
        snapshot = holdfast.open_snapshot(saved)
        values = [snapshot[key] for key in acknowledged]
    else:
        code, text = recover(job, "--dead", *(f"n{rank}" for rank in dead))
        if code != 0:
            assert "--accept-old-values" in text
            return None
        time.sleep(1)
        values = [item[0] for item in ranks[FAR[0]]("get_many", acknowledged) if item]
    old = values.count(b"old")
    return (
        old
        and f"{old} of {len(acknowledged)} acknowledged puts are undone, and no flag was asked for"
    )


run(scenario)
