"""Two restores of one snapshot give out the same versions, so a stale `put_if` wins."""

import sys

from job import run

CONTROL = "--control" in sys.argv  # The second job resumes from a later snapshot.
SIZE = 4


def scenario(job):
    def life(name, restore=None):
        settings = {"dir": f"{job.root}/{name}", **({"restore": restore} if restore else {})}
        return job.launch(SIZE, lambda _: settings)[0], settings["dir"]

    def save(directory, name):
        code, text = job.tool("snapshot", f"{job.root}/{name}", dir=directory)
        assert code == 0, text
        return f"{job.root}/{name}"

    rank, directory = life("first")
    assert isinstance(rank("put", "key", b"saved"), int)
    saved = save(directory, "saved")
    rank, directory = life("second", saved)
    stale = rank("put", "key", b"given up")
    rank, _ = life("third", save(directory, "later") if CONTROL else saved)
    fresh = rank("put", "key", b"fresh")
    assert isinstance(stale, int) and isinstance(fresh, int)
    return f"two values of a key both have version {stale}" if stale == fresh else None


run(scenario)
