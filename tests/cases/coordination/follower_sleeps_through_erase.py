"""A follower that waits at the end of a log does not hear that the log has been erased.

With --control a record is appended after the erase.
"""

from job import CONTROL, run


def scenario(job):
    (rank,) = job.ranks(1)
    rank.must("log = store.log('out'); log.append(b''); records = log.follow(); _ = next(records)")
    rank.start("next(records)")
    assert job.tool("erase", "--prefix", "out")[0] == 0
    if CONTROL:
        job.guest().must("_ = store.log('out').append(b'')")
    got = rank.answer(8)
    return got != "Lost" and f"8 s after the erase the follower has given: {got}"


run(scenario)
