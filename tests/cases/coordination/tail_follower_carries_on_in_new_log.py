"""A follower that began at a log's end is not told of its erasure, and skips the new log's records.

With --control it begins one record earlier.
"""

from job import CONTROL, run

APPEND = "for number in range({}): store.log('outputs').append(b'{} %d' % number)"


def scenario(job):
    writer, follower, _ = job.ranks(3)
    writer.must(APPEND.format(5, "old"))
    follower.must(f"log = store.log('outputs'); records = log.follow(log.end() - {int(CONTROL)})")
    if CONTROL:
        assert follower("next(records)") == (4, b"old 4")
    follower.start("next(records)")
    assert not follower.done(2)
    writer.must("store.erase_prefix('outputs').wait(); None")
    writer.must(APPEND.format(8, "new"))
    got = follower.answer()
    print("the follower got", got)
    return got != "Lost" and "the follower went on in the new log, without its first records"


run(scenario)
