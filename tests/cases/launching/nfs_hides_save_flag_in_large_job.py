"""On NFS, a large job is not saved when its batch node is set down, and loses acknowledged writes.

Each task holds its ranks' SIGTERM for 2 s, and longer only if it sees the file `requeued` or
`asking-slurm` on the noticeboard. Its first look comes before the file exists. An NFS client then
remembers that the name is missing, for 30 s or more, unless that node opens the directory. A node
does so only to read the roster, once a period, and the period is 5 ms a node: 10 s at 2,000 nodes.
So above 400 nodes a rising share of the ranks die during the save, and at 2,000 four in five do.
Right: every task sees a flag within its hold, on NFS too and at any size.

A preloaded library stands in for each node's memory of missing names on the noticeboard. A node
forgets them when it opens that directory or changes it. As eight nodes have a period of 1 s, the
library honours only every tenth opening, which gives the rate of 2,000 nodes. The next is
due after the hold, as on four nodes in five. The save takes 6 s.
With --control missing names are not remembered. It was not run on real NFS.

It needs root, gcc, and a Slurm that ends such a job (22.05 or 24.11).
"""
# Needs: slurm.

import os
import shlex
import tempfile
import types

import compiled
import slow_disk
from slurm import CONTROL, give_up, play, verdict

NFS = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <linux/fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Gives what follows the noticeboard's name: "" for the folder, "/NAME" for a file in it. */
static const char* on_board(const char* path) {
  const char* at = strstr(path, "/launch-1-");
  if (!at) return NULL;
  at = strchrnul(at + 1, '/');
  return *at && strchr(at + 1, '/') ? NULL : at;
}
/* A node's counters and notes are files, so that its processes share them. */
static int note(const char* name, long number, int flags) {
  char host[64] = "", path[999];
  gethostname(host, sizeof host);
  snprintf(path, sizeof path, FOLDER "/%s.%s.%ld", host, name, number);
  return syscall(SYS_openat, AT_FDCWD, path, flags, 0600);
}
static long count(const char* name, int step) {
  int file = note(name, 0, O_WRONLY | O_CREAT | O_APPEND);
  syscall(SYS_write, file, "x", step);
  long size = lseek(file, 0, SEEK_END);
  close(file);
  return size;
}
static void touched(const char* path, int is_change) {
  const char* rest = on_board(path);
  int earlier = errno;
  if (rest && (*rest ? is_change : count("openings", 1) % EVERY == 0)) count("refreshes", 1);
  errno = earlier;
}
int stat(const char* path, struct stat* status) {
  const char* rest = on_board(path);
  if (!rest || !*rest || !REMEMBERS) return syscall(SYS_newfstatat, AT_FDCWD, path, status, 0);
  long age = count("refreshes", 0);
  int known = note(rest + 1, age, O_RDONLY);
  if (known >= 0) close(known);
  else if (syscall(SYS_newfstatat, AT_FDCWD, path, status, 0) == 0) return 0;
  else close(note(rest + 1, age, O_WRONLY | O_CREAT));
  errno = ENOENT;
  return -1;
}
int openat(int folder, const char* path, int flags, mode_t mode) {
  touched(path, flags & O_CREAT);
  return syscall(SYS_openat, folder, path, flags, mode);
}
int open(const char* path, int flags, mode_t mode) { return openat(AT_FDCWD, path, flags, mode); }
DIR* opendir(const char* path) {
  touched(path, 0);
  return ((DIR * (*)(const char*)) dlsym(RTLD_NEXT, "opendir"))(path);
}
"""

RANK = """
import pathlib, time, holdfast
with holdfast.open(retry_for=30) as store:
    if store.rank == 1: pathlib.Path("ready").touch()
    time.sleep(300)
"""
DELAY = 'if (access("slow", F_OK) == 0) for (int s = 6; s;) s = sleep(s)'

with tempfile.TemporaryDirectory() as folder:
    every = os.environ.get("EVERY", "10")  # 1 for a build whose period is 10 s.
    flags = f'-DFOLDER="{folder}"', f"-DEVERY={every}", f"-DREMEMBERS={int(not CONTROL)}"
    nfs = compiled.library(folder + "/nfs.so", NFS, *flags)
    wrapper = shlex.join(slow_disk.on_write(types.SimpleNamespace(root=folder), DELAY))
    output = play(
        f"""sed -i 's|^exec |LD_PRELOAD={nfs} exec |' job.sbatch
        HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=8 job.sbatch -- {wrapper} "$PYTHON" rank.py
        await test -e ready; export HOLDFAST_DIR=holdfast-1
        holdfast put state old; holdfast snapshot; holdfast put state new && echo ACKNOWLEDGED
        touch slow; rm -f {folder}/*.openings.0; sleep 2
        scontrol update nodename=n0 state=down reason=dimm; began=$SECONDS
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
