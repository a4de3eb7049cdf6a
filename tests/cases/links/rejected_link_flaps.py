"""While one link rejects connections, its suspended end keeps returning across it.

--control drops the packets instead; that end then stays out.
"""
# Needs: root.

import time

from lab import CONTROL, put, run, say


def write_for(store, key, seconds):
    began, slow = time.monotonic(), []
    while time.monotonic() < began + seconds:
        how, took = put(store, key, 20)
        if took > 0.5 or how != "ok":
            slow.append((round(time.monotonic() - began), how, took))
        time.sleep(0.02)
    return slow


def scenario(job):
    ranks = job.launch(8, domains=3, wired=True)
    key = job.key_where("k", lambda holders: holders[0] == 1 and 3 in holders)
    fate = "drop" if CONTROL else "tcp flags & rst == 0 reject with tcp reset"
    for here, there in (1, 3), (3, 1):
        rule = f"type filter hook input priority 0; ip saddr 10.9.0.{there + 1} {fate};"
        job.sh(here, "nft", "-f", "-", text=f"table ip cut {{ chain input {{ {rule} }}; }}\n")
    say("slow puts:", ranks[0](write_for, key, 25))
    if (count := job.events().count("back up")) > 1:
        return f"a node returned {count} times in 25 s across a link that never worked"


if __name__ == "__main__":
    run(scenario)
