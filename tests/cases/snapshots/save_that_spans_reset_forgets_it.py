"""A snapshot that was begun before a reset of blocks, and taken after it, gives fill values for lost Zarr chunks.

The disk holds `holdfast snapshot` up before its instant. Meanwhile blocks are lost, and are reset.

Promise: docs/zarr.md (after `recover --reset-lost`, an absent chunk of an older array raises `Lost`).
Control: the snapshot begins after the reset.
"""

# Needs: zarr.

import os
import subprocess

import compiled
from lab import CONTROL, run, until
from lost_blocks import lose_and_reset, until_coded
from place import HOLDFAST

CHUNKS = 4
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  close(creat(ROOT "/waits", 0600));
  while (access(ROOT "/go", F_OK)) usleep(10000);
  return syscall(SYS_fsync, file);
}
"""
FUNCTIONS = f"""
import zarr

def write():
    shape = dict(shape=({CHUNKS}, 50_000), chunks=(1, 50_000), dtype="i4", compressors=None)
    zarr.create_array(store.zarr("out"), **shape)[:] = 7

def read(source):
    return zarr.open_array(source.zarr("out"), mode="r")[:, 0].tolist()
"""


def scenario(job):
    saved = job.root + "/saved"
    disk = compiled.library(job.root + "/disk.so", SLOW_DISK, f'-DROOT="{job.root}"')
    ranks = job.launch(16, retry_for=30, snapshot_dir=saved)
    guest = job.guest()
    guest.must(FUNCTIONS)
    guest.must("write()")
    until_coded(job, CHUNKS)

    if CONTROL:
        lose_and_reset(job, ranks)
    preload = ["sh", "-c", f'LD_PRELOAD="$LD_PRELOAD {disk}" exec "$@"', "-"]
    saver = subprocess.Popen([*preload, HOLDFAST, "snapshot"], env=job.env())
    until(lambda: os.path.exists(job.root + "/waits"), "the save to begin")
    if not CONTROL:
        lose_and_reset(job, ranks)
    open(job.root + "/go", "w").close()
    assert saver.wait(200) == 0
    assert guest("read(store)") == "Lost"

    in_snapshot = guest("read(holdfast.open_snapshot(saved))", saved=saved)
    for rank in ranks:
        rank.kill()
    job.dir += "-restored"
    job.launch(3, restore=saved)
    guest = job.guest()
    guest.must(FUNCTIONS)
    restored = guest("read(store)")
    return (in_snapshot, restored) != ("Lost", "Lost") and (
        f"7 was written, but the snapshot gives {in_snapshot}, and a restored job {restored}"
    )


if __name__ == "__main__":
    run(scenario)
