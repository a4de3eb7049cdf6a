"""With one link cut between two followers that follow each other in a range's list, and that are
primary and follower of no range, each block waits 0.8 s for that link. So blocks that need over
half of a put's time fail for as long as the cut lasts. Nobody is suspended, and nothing is logged.

Links carry 100 Mbit/s, and a put of 11 MB takes 1 s. --control cuts nothing.
"""
# Needs: root.

import os
import time

from lab import CONTROL, run, say, timed


def put_blocks(store, key, seconds):
    began, results = time.monotonic(), []
    while (at := time.monotonic() - began) < seconds:
        results.append((at, timed(store.put, key, os.urandom(11_000_000))[0]))
        time.sleep(0.2)
    return results


def scenario(job):
    ranks = job.launch(13, domains=3, wired=True, copies=4)
    lists = {f"k{n}": job.holders(f"k{n}") for n in range(120)}
    tested = {frozenset((each[0], other)) for each in lists.values() for other in each[1:]}
    key, pair = next(
        (key, pair)
        for key, each in lists.items()
        for pair in zip(each[1:], each[2:])
        if frozenset(pair) not in tested
    )
    writer = ranks[next(n for n in range(13) if n not in lists[key])]
    for node in range(13):
        job.shape(node, 100)
    assert any(how == "ok" for _, how in writer(put_blocks, key, 3))
    for node, peer in [] if CONTROL else [pair, pair[::-1]]:
        rule = f"type filter hook input priority 0; ip saddr 10.9.0.{peer + 1} drop;"
        job.sh(node, "nft", "-f", "-", text=f"table ip cut {{ chain input {{ {rule} }}; }}\n")
    late = [how for at, how in writer(put_blocks, key, 35) if at > 15]
    failed = sum(how != "ok" for how in late)
    say(f"after 15 s, {failed} of {len(late)} puts failed; status says {job.status()['verdict']}")
    if failed > len(late) / 3:
        return f"{failed} of {len(late)} puts of 11 MB still failed 15 s after the cut"


if __name__ == "__main__":
    run(scenario)
