"""Ranks die during the emergency save if their node sees no flag `saving`.

A preloaded library hides that flag from four nodes, as a stale cache of a shared file system may.
Those four do not ask Slurm themselves. With --control they see every flag.
"""
# Needs: slurm.

import shlex
import tempfile
import types

import compiled
import slow_disk
from slurm import CONTROL, give_up, play, verdict

STALE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <linux/fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int stat(const char* path, struct stat* status) {
  char host[64] = "";
  gethostname(host, sizeof host);
  if (!HIDES || !strstr(path, "/saving") || !strstr("n1 n3 n5 n6", host))
    return syscall(SYS_newfstatat, AT_FDCWD, path, status, 0);
  errno = ENOENT;
  return -1;
}
"""
RANK = """
import pathlib, time, holdfast
with holdfast.open(retry_for=30) as store:
    if store.rank == 1: pathlib.Path("ready").touch()
    time.sleep(300)
"""
DELAY = 'if (access("slow", F_OK) == 0) sleep(1)'

with tempfile.TemporaryDirectory() as folder:
    stale = compiled.library(folder + "/stale.so", STALE, f"-DHIDES={int(not CONTROL)}")
    wrapper = shlex.join(slow_disk.on_write(types.SimpleNamespace(root=folder), DELAY))
    output = play(
        f"""sed -i 's|^exec |LD_PRELOAD={stale} exec |' job.sbatch
        HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=8 job.sbatch -- {wrapper} "$PYTHON" rank.py
        await test -e ready; export HOLDFAST_DIR=holdfast-1
        holdfast put state old; holdfast snapshot; holdfast put state new && echo ACKNOWLEDGED
        touch slow; sleep 2
        scontrol update nodename=n0 state=down reason=dimm; began=$SECONDS
        await eval 'is_requeued || ((SECONDS > began + 90))'
        is_requeued && echo RESUMES FROM $(holdfast get --snapshot holdfast-1/snapshots state)
        scancel 1; cat holdfast-1/launch.out""",
        {"rank.py": RANK},
        ["KillWait=30"],
    )
print(output)
if "ACKNOWLEDGED" not in output or "RESUMES" not in output:
    give_up("the job was not requeued")
verdict("RESUMES FROM new" not in output and "one node's failure lost an acknowledged write")
