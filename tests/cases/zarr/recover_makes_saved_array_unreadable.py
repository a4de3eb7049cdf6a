"""Two of three nodes crash, and `recover` brings every key back, with no reset. In the job's later
snapshots, and the jobs restored from them, a Zarr array with a chunk of zeros is Lost.

In the control nothing crashes.
"""

# Needs: zarr.

import time

from job import CONTROL, run

DEPTH = [1, 2, 0, 0, 5, 6]
WRITE = f"zarr.create_array(store.zarr('depth'), shape=(6,), chunks=(2,), dtype='i4')[:] = {DEPTH}"
READ = "import zarr\nzarr.open_array(%s.zarr('depth'), mode='r')[:].tolist()"


def scenario(job):
    first, *others = job.ranks(3)
    first.must("import zarr\n" + WRITE)
    if not CONTROL:
        for rank in others:
            rank.pause()
        for rank in others:
            rank.kill()
        time.sleep(1)
        code, said = job.tool("recover", "--dead-ranks", "1,2")
        print(said)
        assert code == 0
    assert first(READ % "store") == DEPTH

    saved = job.root + "/saved"
    first.must(f"_ = store.snapshot({saved!r}).wait()")
    in_snapshot = first(READ % f"holdfast.open_snapshot({saved!r})")
    job.kill_all()
    restored = job.ranks(3, dir=job.root + "/next", restore=saved)[0](READ % "store")
    if in_snapshot != DEPTH or restored != DEPTH:
        return f"no key was lost, but the snapshot gives {in_snapshot}, and its restore {restored}"
    return None


run(scenario)
