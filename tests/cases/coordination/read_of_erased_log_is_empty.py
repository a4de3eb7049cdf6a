"""Python's `read` from a reader's position gives nothing, and not `Lost`, once the log has been erased and
has begun again. So the reader misses the new records. With --control the log is not erased.
"""

from job import CONTROL, run


def scenario(job):
    (rank,) = job.ranks(1)
    rank.must("log = store.log('out')\nfor _ in range(3): log.append(b'old')")
    assert rank("len(list(log.read()))") == 3
    if not CONTROL:
        assert job.tool("erase", "--prefix", "out")[0] == 0
    got = []
    for _ in range(4):
        got.append(rank("len(list(log.read(3)))"))
        rank.must("_ = store.log('out').append(b'new')")
    return got != ([0, 1, 2, 3] if CONTROL else ["Lost"] * 4) and f"the reads gave {got}"


run(scenario)
