"""If large packets are dropped between a caller and a primary that share no range, every second
put of a block fails for as long as that lasts. Nobody is suspended, and nothing is logged.

--control cuts the same link wholly; the puts then go round it.
"""
# Needs: root.

import time

from lab import CONTROL, put, run, say


def put_blocks(store, key):
    began, results = time.monotonic(), []
    while time.monotonic() < began + 30:
        results.append((round(time.monotonic() - began), put(store, key, 1_000_000)[0]))
        time.sleep(0.1)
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
    assert ranks[caller](put, key, 1_000_000)[0] == "ok"
    time.sleep(2)
    for node, peer in (caller, primary), (primary, caller):
        rule = f"ip saddr 10.9.0.{peer + 1} {'' if CONTROL else 'meta length > 1400'} drop;"
        chain = f"chain input {{ type filter hook input priority 0; {rule} }};"
        job.sh(node, "nft", "-f", "-", text=f"table ip mtu {{ {chain} }}\n")
    late = [how for at, how in ranks[caller](put_blocks, key) if at > 15]
    failed = sum(how != "ok" for how in late)
    say(f"after 15 s, {failed} of {len(late)} puts failed; status says {job.status()['verdict']}")
    if failed > len(late) / 4:
        return f"{failed} of {len(late)} puts of 1 MB still failed after 15 s"


if __name__ == "__main__":
    run(scenario)
