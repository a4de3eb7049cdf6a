"""If large packets are dropped between two nodes only, as with jumbo frames on just those two,
blocks of their ranges cannot be put by anybody, nobody is suspended, and nothing is logged.

--control drops the node's large packets from all peers; it is then suspended, and puts go on.
"""
# Needs: root.

import time

from lab import CONTROL, put, run, say


def put_blocks(store, key):
    began, results = time.monotonic(), []
    while time.monotonic() < began + 35:
        results.append((round(time.monotonic() - began), put(store, key, 200_000)[0]))
        time.sleep(0.3)
    return results


def scenario(job):
    ranks = job.launch(8, wired=True)
    holders = job.holders("block")
    primary, follower = holders[:2]
    writer = ranks[next(n for n in range(8) if n not in holders)]
    assert writer(put, "block", 200_000)[0] == "ok"
    drops = [
        (follower, f"ip saddr 10.9.0.{primary + 1}"),
        (primary, f"ip saddr 10.9.0.{follower + 1}"),
    ]
    for node, source in [(follower, "")] if CONTROL else drops:
        rule = f"type filter hook input priority 0; {source} meta length > 1400 drop;"
        job.sh(node, "nft", "-f", "-", text=f"table ip mtu {{ chain input {{ {rule} }}; }}\n")
    results = writer(put_blocks, "block")
    failed = [at for at, how in results if how != "ok"]
    say(f"{len(failed)} of {len(results)} puts failed; status says {job.status()['verdict']}")
    if failed and failed[-1] > 20:
        return f"a third node's puts of 200 KB still failed after {failed[-1]} s"


if __name__ == "__main__":
    run(scenario)
