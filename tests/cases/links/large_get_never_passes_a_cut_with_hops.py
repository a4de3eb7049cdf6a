"""In a job with hops, large gets fail across a cut link that was never open."""

# Needs: root.


# Needs: root.

import os
import time

from lab import CONTROL, MiB, get, put, run, say

LINKS = int(os.environ.get("LINKS", 4))


def scenario(job):
    ranks = job.launch(12, wired=True, links=384 if CONTROL else LINKS, copies=3)
    large = job.key_where("k", lambda holders: not {9, 10, 11} & set(holders))
    holders = job.holders(large)
    small = job.key_where("small", lambda each: each == holders)
    assert ranks[holders[0]](put, large, MiB)[0] == ranks[holders[0]](put, small, 8)[0] == "ok"
    time.sleep(3)
    ip = f"10.9.0.{holders[0] + 1}"
    rules = "".join(
        f"chain {hook} {{ type filter hook {hook} priority 0; ip {end} {ip} drop; }}; "
        for hook, end in (("input", "saddr"), ("output", "daddr"))
    )
    job.sh(11, "nft", "-f", "-", text=f"table ip cut {{ {rules} }}\n")
    larges, smalls, end = [], [], time.monotonic() + 32
    while time.monotonic() < end and [how for how, _ in larges].count("ok") < 5:
        larges.append(ranks[11](get, large))
        smalls.append(ranks[11](get, small))
    say("large:", larges[:8], "small:", smalls[:8])
    say(job.tool("status").splitlines()[0])
    passed = [[how for how, _ in each].count("ok") for each in (larges, smalls)]
    if passed[0] < len(larges) / 2 and passed[1] == len(smalls):
        return f"across the cut {passed[0]} of {len(larges)} gets of 1 MiB succeeded, and all small ones"


if __name__ == "__main__":
    run(scenario)
