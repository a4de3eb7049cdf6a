"""One reader on a slow link makes healthy ranks' gets of the same block end Unavailable.

The slow node holds no copy of the key. The primary refers later readers to it, and they wait.
--control has the slow rank read another key with the same holders. --mtu drops its large packets
instead of slowing its link.
"""
# Needs: root.

import sys
import time

from lab import CONTROL, MiB, get, put, run, say

SIZE, MBIT, SECONDS = 8 * MiB, 20, 25


def read_for(store, key, nap):
    began, results = time.monotonic(), []
    while time.monotonic() < began + SECONDS:
        results.append((round(time.monotonic() - began), *get(store, key)))
        time.sleep(nap)
    return results


def scenario(job):
    ranks = job.launch(8, wired=True)
    holders = job.holders("input")
    other = job.key_where("other", lambda each: each == holders)
    slow, *healthy = (n for n in range(8) if n not in holders)
    for key in ("input", other):
        assert ranks[holders[0]](put, key, SIZE)[0] == "ok"
    if "--mtu" in sys.argv:
        rule = "type filter hook input priority 0; meta length > 1400 drop;"
        job.sh(slow, "nft", "-f", "-", text=f"table ip mtu {{ chain input {{ {rule} }}; }}\n")
    else:
        job.shape(slow, MBIT)
    ranks[slow].start(read_for, other if CONTROL else "input", 0.05)
    time.sleep(0.2)
    for n in healthy:
        ranks[n].start(read_for, "input", 0.3)
    results = [each for n in healthy for each in ranks[n].answer()]
    say("the slow rank:", [how for _, how, _ in ranks[slow].answer()])
    failed = [at for at, how, _ in results if how != "ok"]
    say(
        f"healthy ranks: {len(failed)} of {len(results)} gets failed; slowest {max(r[2] for r in results)} s"
    )
    if len(failed) > 3:
        return f"{len(failed)} of {len(results)} gets between healthy nodes failed, the last at {max(failed)} s"


if __name__ == "__main__":
    run(scenario)
