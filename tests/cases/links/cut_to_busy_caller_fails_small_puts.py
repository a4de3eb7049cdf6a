"""If the link between a caller and a primary that share no range is cut, many small puts of the
caller's 16 threads fail for as long as that lasts. Nobody is suspended.

--control cuts nothing.
"""
# Needs: root.

import time
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, put, run, say

THREADS, BYTES = 16, 4000


def put_for(store, key, seconds):
    """The results of the puts of the last half."""
    end, results = time.monotonic() + seconds, []

    def loop(_):
        while (now := time.monotonic()) < end:
            how = put(store, key, BYTES)[0]
            if now > end - seconds / 2:
                results.append(how)
            time.sleep(0.1)

    with ThreadPoolExecutor(THREADS) as pool:
        list(pool.map(loop, range(THREADS)))
    return results


def scenario(job):
    ranks = job.launch(12, wired=True, copies=3)
    lists = {f"k{n}": job.holders(f"k{n}") for n in range(70)}
    key, caller = next(
        (key, rank)
        for key, holders in lists.items()
        for rank in range(12)
        if not any(rank in other and holders[0] in other for other in lists.values())
    )
    primary = lists[key][0]
    for node, peer in [] if CONTROL else [(caller, primary), (primary, caller)]:
        rule = f"type filter hook input priority 0; ip saddr 10.9.0.{peer + 1} drop;"
        job.sh(node, "nft", "-f", "-", text=f"table ip cut {{ chain input {{ {rule} }}; }}\n")
    results = ranks[caller](put_for, key, 14)
    failed = sum(how != "ok" for how in results)
    say(f"after 7 s, {failed} of {len(results)} puts failed")
    if failed > len(results) / 20:
        return f"{failed} of {len(results)} puts of {BYTES} bytes still failed after 7 s"


if __name__ == "__main__":
    run(scenario)
