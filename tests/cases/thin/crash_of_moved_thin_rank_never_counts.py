"""The crash of a thin rank whose storer is on another host never counts, so one bad task kills all such ranks."""

# Needs: root.
# Six hosts of 7 ranks, of which 2 store. One host's storers finish early and `leave`, so its thin ranks use
# storers of other hosts. They work on a ledger whose only task crashes its owner. It should be set aside after
# two crashes (L3, F1, F3). But only a storer on the same host can see a thin rank exit (ThinWatch::judge), so each
# is only silent, for good, and a silence fails no task. With --control the storers stay.

import time

from lab import CONTROL, run, say, until

WIDTH, NODE = 7, 5
WORK = """
for task in store.ledger('tasks', 1, lease=600):
    store.add('tries')
    os.kill(os.getpid(), 9)
"""


def scenario(job):
    ranks = job.launch(
        6, WIDTH, 3, wired=True, storers=2, ranks_per_node=WIDTH, memory="64MiB", retry_for=30
    )
    storers, thin = ranks[NODE * WIDTH :][:2], ranks[NODE * WIDTH :][2:]
    if not CONTROL:
        for rank in storers:
            rank.must("store.leave()")
    time.sleep(4)
    until(
        lambda: len(ranks[0]("store.down_ranks()")) == (0 if CONTROL else 2), "the thin ranks' move"
    )
    for rank in thin:
        rank.start(WORK)
    ends = [rank.answer(120) for rank in thin]
    tries = ranks[0]("store.add('tries', 0)")
    say(tries, "tries; the loops ended with", ends)
    return tries > 2 and f"the task has crashed {tries} ranks, and was not set aside"


if __name__ == "__main__":
    run(scenario)
