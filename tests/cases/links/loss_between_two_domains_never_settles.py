"""With 35% loss between two domains, small calls of the other domains' ranks keep failing.

Single nodes on both sides are suspended and return, and neither domain is taken out.
--control cuts the two domains wholly: one is suspended, and no call fails.
"""
# Needs: root.

import random
import time

from lab import CONTROL, get, put, run, say


def calls(store):
    began, results = time.monotonic(), []
    while (at := time.monotonic() - began) < 45:
        key = f"k{random.randrange(30)}"
        how, took = put(store, key, 200) if random.random() < 0.5 else get(store, key)
        results.append((at, how))
        time.sleep(max(0, 0.15 - took))
    return results


def scenario(job):
    ranks = job.launch(12, wired=True)
    time.sleep(3)
    for side, other in ([0, 4, 8], [1, 5, 9]), ([1, 5, 9], [0, 4, 8]):
        sources = ",".join(f"10.9.0.{n + 1}" for n in other)
        rule = f"ip saddr {{{sources}}} {'' if CONTROL else 'numgen random mod 100 < 35'} drop;"
        chain = f"chain input {{ type filter hook input priority 0; {rule} }};"
        for node in side:
            job.sh(node, "nft", "-f", "-", text=f"table ip loss {{ {chain} }}\n")
    callers = [ranks[n] for n in (2, 3, 6, 7)]
    for rank in callers:
        rank.start(calls)
    late = [how for rank in callers for at, how in rank.answer() if at > 20]
    failed = sum(how != "ok" for how in late)
    say(f"after 20 s, {failed} of {len(late)} calls failed")
    if failed >= 5:
        return f"{failed} of {len(late)} small calls from sound domains still failed after 20 s"


if __name__ == "__main__":
    run(scenario)
