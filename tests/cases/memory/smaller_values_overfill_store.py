"""With no fault, values that replace blocks fill a whole budget, and the snapshot does not restore.

Ten nodes in four domains are filled with blocks of 256 KiB. Each is replaced by 128 KiB,
whose four copies take no more than its fragments did. But copies fall less evenly on the ranks.

Promise: docs/snapshots.md (a full store's snapshot fits a job with the same settings), and
docs/settings.md (writes end Full at four fifths of the budget).
In the control the new values are blocks too.
"""

import os

from lab import CONTROL, run, say, timed

NODES = 10
BLOCK, SMALLER = 256 << 10, (160 if CONTROL else 128) << 10


def fill(store):
    count = 0
    while (how := timed(store.put, f"state/{count}", os.urandom(BLOCK))[0]) == "ok":
        count += 1
    assert how == "Full", how
    return count


def replace(store, count, size):
    return {timed(store.put, f"state/{n}", os.urandom(size))[0] for n in range(count)}


def scenario(job):
    ranks = job.launch(NODES, memory="32MiB", retry_for=20)
    count = ranks[0](fill)
    assert (ends := ranks[0](replace, count, SMALLER)) <= {"ok", "Full"}, ends
    fullest = job.status()["memory"]["fullest_rank_ratio"]
    say(state := f"{count} overwrites ended {ends}, and a rank uses {fullest:.0%} of its budget")
    assert ranks[0](f"store.snapshot('{job.root}/saved').result()") == count
    job.kill_all()
    job.dir += "-restored"
    job.settings["restore"] = job.root + "/saved"
    ranks = [job.spawn(rank) for rank in range(NODES)]
    if (answers := {rank.answer() for rank in ranks}) != {"open"}:
        return f"{state}; {max(answers)}"
    return fullest > 0.95 and state


if __name__ == "__main__":
    run(scenario)
