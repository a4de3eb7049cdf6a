"""A suspended rank that still reaches a healthy node fails its own small calls for as long as
its other links are cut.

--control cuts it from one node only.
"""
# Needs: root.

import threading
import time

from lab import CONTROL, get, put, run, say

NODES, VICTIM, REACHED = 12, 8, (5,)


def call_for(store, keys, seconds):
    """The calls of the last 15 s, by key. Each key has a thread."""
    end, results = time.monotonic() + seconds, {key: [] for key in keys}

    def loop(key):
        while time.monotonic() < end:
            how = get(store, key)[0]
            if time.monotonic() > end - 15:
                results[key].append(how == "ok")
            time.sleep(0.5)

    threads = [threading.Thread(target=loop, args=(key,)) for key in keys]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return results


def scenario(job):
    ranks = job.launch(NODES, domains=3, wired=True)
    keys = list({job.locate(f"k{n}")["range"]: f"k{n}" for n in range(80)}.values())
    for key in keys:
        assert ranks[0](put, key, 8)[0] == "ok"
    cut = [0] if CONTROL else [n for n in range(NODES) if n != VICTIM and n not in REACHED]
    for here, others in [(VICTIM, cut)] + [(n, [VICTIM]) for n in cut]:
        sources = ", ".join(f"10.9.0.{n + 1}" for n in others)
        rule = f"type filter hook input priority 0; ip saddr {{ {sources} }} drop;"
        job.sh(here, "nft", "-f", "-", text=f"table ip cut {{ chain input {{ {rule} }}; }}\n")
    ranks[REACHED[0]].start(call_for, keys, 45)
    own = ranks[VICTIM](call_for, keys, 45)
    assert all(all(each) for each in ranks[REACHED[0]].answer().values()), "its neighbour fails too"
    say({key: f"{sum(each)}/{len(each)}" for key, each in own.items()})
    failed = sum(each.count(False) for each in own.values())
    if failed:
        total = sum(map(len, own.values()))
        return f"30 to 45 s after the cut, {failed} of {total} small gets of rank {VICTIM} failed"


if __name__ == "__main__":
    run(scenario)
