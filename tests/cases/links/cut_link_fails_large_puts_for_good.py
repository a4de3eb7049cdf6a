"""With one link cut between a primary and a follower, every put of 200 KB to their ranges fails
for as long as the cut lasts, and neither end is suspended.

Small calls keep working, as their rounds go round a chain that does not use that link.
--control cuts no link. --idle leaves the other ranks' small calls out.
"""
# Needs: root.

import sys
import threading
import time

from lab import CONTROL, get, put, run, say

SECONDS = 35


def keep_busy(store, keys):
    def loop(call, *more):
        while True:
            for key in keys:
                call(store, key, *more)
                time.sleep(0.05)

    for arguments in ((put, 20), (get,)):
        threading.Thread(target=loop, args=arguments, daemon=True).start()


def put_blocks(store, key):
    began, results = time.monotonic(), []
    while time.monotonic() < began + SECONDS:
        results.append((round(time.monotonic() - began), put(store, key, 200_000)[0]))
        time.sleep(0.5)
    return results


def scenario(job):
    ranks = job.launch(8, domains=3, wired=True)
    small = {job.locate(f"k{n}")["range"]: f"k{n}" for n in range(60)}
    key = job.key_where(
        "block", lambda holders: holders[0] == 1 and sorted(holders) == [1, 3, 5, 7]
    )
    assert ranks[0](put, key, 200_000)[0] == "ok"
    for rank in [] if "--idle" in sys.argv else ranks:
        rank(keep_busy, list(small.values()))
    time.sleep(1)
    # A chain runs by rank, 1 3 5 7 1 or backwards, so it never goes between 1 and 5.
    for here, there in [] if CONTROL else [(1, 5), (5, 1)]:
        rule = f"type filter hook input priority 0; ip saddr 10.9.0.{there + 1} drop;"
        job.sh(here, "nft", "-f", "-", text=f"table ip cut {{ chain input {{ {rule} }}; }}\n")
    results = ranks[0](put_blocks, key)
    failed = [at for at, how in results if how != "ok"]
    say(f"{len(failed)} of {len(results)} puts failed; status says {job.status()['verdict']}")
    if failed and failed[-1] > 10:
        return f"rank 0's puts of 200 KB still failed {failed[-1]} s after n1 was cut from n5"


if __name__ == "__main__":
    run(scenario)
