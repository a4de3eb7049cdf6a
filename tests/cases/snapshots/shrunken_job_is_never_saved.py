"""A job that failed ranks have shrunk to one node cannot save what three had acknowledged.

It takes no writes, but must take a snapshot, and its last one. In the control no rank fails.
"""

from job import CONTROL, run, together


def scenario(job):
    saved, taken = job.root + "/saved", job.root + "/taken"
    last, *others = job.ranks(3, snapshot_dir=saved)
    assert last("put", "key", b"acknowledged") > 0
    for rank in [] if CONTROL else others:
        rank.must("store.leave_after_error()")
    print(job.tool("snapshot", taken))
    print(together([last, *others] if CONTROL else [last], "store.close()"))
    for path in taken, saved:
        if job.tool("get", "key", "--snapshot", path) != (0, "acknowledged"):
            return f"{path} lacks the write"
    return None


run(scenario)
