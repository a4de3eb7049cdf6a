"""Kills ranks at one instant, and has `recover` reset the ranges that were lost with them."""

import time


def kill_together(ranks, dead):
    for r in dead:
        ranks[r].pause()
    for r in dead:
        ranks[r].kill()


def reset_lost(job, dead):
    named = ",".join(map(str, dead))
    print(job.tool("recover", "--dead-ranks", named, "--reset-lost", "--accept-old-values")[1])


def lose_and_reset(job, ranks, dead):
    kill_together(ranks, dead)
    time.sleep(3)
    reset_lost(job, dead)
