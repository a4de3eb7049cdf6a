"""A task is set aside as crashed when its owner, a thin rank, has only lost its node's storers."""

import time

from thin_job import expect, play

LEDGER = "store.ledger('tasks', 1, None, max_crashes=1)"


def start(job):
    ranks = job.start()
    ranks[7].must(f"claim = next({LEDGER})")
    ranks[0].start(f"[claim.finish() for claim in {LEDGER}]")
    time.sleep(1)
    return ranks


def scenario(job):
    ranks = start(job)
    ranks[7].pause()  # It is a second late in reaching another node.
    ranks[5].kill()
    ranks[6].kill()
    time.sleep(1)
    ranks[7].resume()
    time.sleep(3)
    expect("the owner's finish", ranks[7]("claim.finish()"), True)
    expect("another rank's loop", ranks[0].answer(), [])

    job.kill_all()
    ranks = start(job)
    for rank in ranks[5:10]:
        rank.kill()
    expect("the loop after a real crash", ranks[0].answer(), "TaskFailed")


play(scenario)
