"""On NFS, the save after a batch node is set down still waits for the server, so `KillWait` cuts it short.

That save leaves out each sync and close, so that it needs only the nodes' file caches (docs/slurm.md).
But each writer calls stat() on its own file once a second, and Linux's NFS client writes out all of a
file's cached pages before it answers a stat(). So any file that takes over a second to write goes at the
server's speed, and the job resumes from an older snapshot.
Right: nothing waits for the server before that snapshot is published.

A preloaded library stands in for NFS: the cache takes 5 MB/s from a rank, and writing it out takes 40 s,
for a sync or for a stat(). With --control only a sync does that, as on a local disk. It was not run on
real NFS.

It needs root, gcc, and a Slurm that ends such a job (22.05 or 24.11).
"""
# Needs: slurm.

import tempfile

import compiled
from slurm import CONTROL, give_up, play, verdict

NFS = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_slow(const char* path) { return strstr(path, "/range-") && access("slow", F_OK) == 0; }
static int is_slow_file(int file) {
  char link[40], path[1024] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && is_slow(path);
}
static _Atomic int has_cached;
static void write_out(void) { if (has_cached) for (int s = 40; s;) s = sleep(s); has_cached = 0; }
ssize_t write(int file, const void* bytes, size_t size) {
  if (size > 65536 && is_slow_file(file)) usleep(size / 5), has_cached = 1;
  return syscall(SYS_write, file, bytes, size);
}
int fsync(int file) {
  if (is_slow_file(file)) write_out();
  return syscall(SYS_fsync, file);
}
int stat(const char* path, struct stat* status) {
  if (STAT_WRITES_OUT && is_slow(path)) write_out();
  return syscall(SYS_newfstatat, AT_FDCWD, path, status, 0);
}
"""
RANK = """
import pathlib, time, holdfast
with holdfast.open(retry_for=30) as store:
    for index in range(15): store.put(f"block/{store.rank}/{index}", bytes(1 << 20))
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    time.sleep(300)
"""

with tempfile.TemporaryDirectory() as folder:
    nfs = compiled.library(folder + "/nfs.so", NFS, f"-DSTAT_WRITES_OUT={int(not CONTROL)}")
    output = play(
        f"""HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=6 job.sbatch -- env LD_PRELOAD={nfs} "$PYTHON" rank.py
        await test -e ready; export HOLDFAST_DIR=holdfast-1
        holdfast put state old; holdfast snapshot; holdfast put state new && echo ACKNOWLEDGED
        touch slow; sleep 2; scontrol update nodename=n0 state=down reason=dimm; began=$SECONDS
        await eval 'is_requeued || ((SECONDS > began + 90))'
        echo "after $((SECONDS - began)) s the series has:" $(ls holdfast-1/snapshots)
        is_requeued && echo RESUMES FROM $(holdfast get --snapshot holdfast-1/snapshots state)
        scancel 1; cat holdfast-1/launch.out""",
        {"rank.py": RANK},
        ["KillWait=30"],
    )
print("\n".join(line[:200] for line in output.splitlines()))
if "ACKNOWLEDGED" not in output or "RESUMES" not in output:
    give_up("the job was not requeued")
verdict("RESUMES FROM new" not in output and "one node's failure lost an acknowledged write")
