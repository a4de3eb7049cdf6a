"""A follower of an erased log carries on in the next log of that name, and misses its first records, if
that is trimmed to the follower's position, or the follower's handle has read it from 0.

With --control neither happens.
"""

from job import CONTROL, run

FOLLOW = """
log = store.log(name)
for _ in range(3): log.append(b"old")
follower = log.follow()
for _ in range(3): next(follower)
store.erase_prefix(name).wait()
for _ in range(5): log.append(b"new")
eval(meanwhile)
next(follower)
"""


def scenario(job):
    (rank,) = job.ranks(1)
    faults = []
    for way, meanwhile in enumerate(
        ["None"] if CONTROL else ["store.log(name).trim(3)", "list(log.read())"]
    ):
        # Two logs have the same tag once in 524,288 times.
        got = [rank(FOLLOW, name=f"out/{way}/{n}", meanwhile=meanwhile) for n in range(10)]
        if got.count("Lost") < 9:
            faults.append(f"after {meanwhile} the followers got {set(got)}")
    return "\n".join(faults)


run(scenario)
