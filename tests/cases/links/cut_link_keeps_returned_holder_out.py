"""One cut link keeps a range's only whole copy out of use, though all other nodes reach its holder.

With three copies, a holder pauses, so its range gets a new member. The other two holders die before
that has the rows. The paused one wakes with all of them, but its link to the leading new member is
cut. Neither end is suspended, nothing is logged, and the range's keys cannot be read while the cut
lasts. No other range has the same three holders, so no other write meets the cut.

Promise: docs/recovery.md (one end of a cut link is suspended, and others are routed around),
docs/guarantees.md.
--control cuts no link.
Needs root, ip, tc, nft and nsenter.
"""

# Needs: root.

import time

from lab import CONTROL, run, say
from place import until
from unfilled import stock

NODES = 10
PATIENCE = 60


def unreadable(store, keys):
    return sum(getattr(got, "value", None) != bytes(100_000) for got in store.get_many(keys))


def cut(job, one, other):
    for here, there in ((one, other), (other, one)):
        rule = f"type filter hook input priority 0; ip saddr 10.9.0.{there + 1} drop;"
        job.sh(here, "nft", "-f", "-", text=f"table ip cut {{ chain input {{ {rule} }}; }}\n")


def scenario(job):
    ranks = job.launch(NODES, domains=5, wired=True, copies=3)
    assert ranks[0](stock) is None
    lists = {job.locate(f"b/{index}")["range"]: job.holders(f"b/{index}") for index in range(60)}
    sets = [set(each) for each in lists.values()]
    key = job.key_where("b/", lambda holders: sets.count(set(holders)) == 1)
    sleeper, *doomed = holders = job.holders(key)

    def members():
        return {each["rank"]: each["state"] for each in job.locate(key)["holders"]}

    for node in doomed:
        job.shape(node, 4)  # So the copy takes some seconds, as that of a larger range would.
    ranks[sleeper].pause()
    until(lambda: "filling" in members().values(), "a new member")
    for node in doomed:
        ranks[node].kill()
    until(lambda: list(members().values()) == ["filling"] * 3, "a list without holders")
    time.sleep(1)
    leader = next(iter(members()))
    reader = ranks[max(set(range(NODES)) - {*holders, *members()})]
    say(f"n{sleeper} wakes; the list is {members()}")
    if not CONTROL:
        cut(job, sleeper, leader)
    ranks[sleeper].resume()

    sample = [f"b/{index}" for index in range(0, 600, 6)]
    began = time.monotonic()
    while (missing := reader(unreadable, sample)) and time.monotonic() < began + PATIENCE:
        time.sleep(1)
    say(f"after {time.monotonic() - began:.0f} s:", members(), job.tool("status"))
    return missing and f"{missing} of {len(sample)} keys could not be read after {PATIENCE} s"


if __name__ == "__main__":
    run(scenario)
