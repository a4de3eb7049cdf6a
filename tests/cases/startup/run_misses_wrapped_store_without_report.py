"""`run` exits with 0 for a wrapped store that ended unsaved, and whose report is missing.

The directory is emptied while that store runs, or its rank 0 dies in `open`, before the launch or
after it. A later store then replaces the record. In the control every store is closed.
"""

# Needs: root.

import os
import subprocess
import sys

import compiled
from job import Job, let_arrive, opened, together
from place import CONTROL, HOLDFAST, Place, until

PROLOGUE = """
set -e; first() { "$0" -Bc "import holdfast; holdfast.open().close()"; }
apart() { unshare --net bash -c 'ip link set lo up; unset ${!HOLDFAST_LAUNCH_@}; exec "$@"' - "$0" -B "$@"; }
afar() {
  apart -c "
import holdfast, os, time
(store := holdfast.open()).put('key', b'value')
$1"
}
"""
ENDING = "store.close()" if CONTROL else "os._exit(0)"
RESTORED = """os.system('rm -r \\$HOLDFAST_DIR/*')
while not os.path.exists(os.environ['HOLDFAST_DIR'] + '/holdfast.job'): time.sleep(0.05)"""
THIRD = 'rm "$HOLDFAST_DIR"/holdfast.job; first'
WITHOUT_ZERO = f'first; rm -r "$HOLDFAST_DIR"/*; apart "{__file__}" {"--control" * CONTROL}'
# At its first look for the folder, which another rank may have made.
DIE_AT_REPORT = """
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/stat.h>
static int look(const char* path, struct stat* status, int flags) {
  if (strstr(path, "/unheard")) raise(SIGKILL);
  return fstatat(AT_FDCWD, path, status, flags);
}
int stat(const char* path, struct stat* status) { return look(path, status, 0); }
int lstat(const char* path, struct stat* status) { return look(path, status, AT_SYMLINK_NOFOLLOW); }
"""
SCRIPTS = {
    "twice": f'''first; afar "{RESTORED}\n{ENDING}"; {THIRD}''',
    "heir": f"{WITHOUT_ZERO} --dies-early; {THIRD}",
    "orphan": f"{WITHOUT_ZERO} --dies-late; {THIRD}",
}


def store_without_rank_0(job, size=6):
    def env(rank):
        settings = {
            "dir": os.environ["HOLDFAST_DIR"],
            "snapshot_dir": os.environ["HOLDFAST_SNAPSHOT_DIR"],
        }
        return job.quiet_env(rank=rank, size=size, node=f"n{rank}", **settings)

    if "--dies-early" in sys.argv:
        zero, *others = ranks = [job.add(env(rank), waits=True) for rank in range(size - 1)]
        let_arrive(ranks)
        zero.kill()
        others.append(job.add(env(size - 1)))
    else:
        zero = job.add(
            {**env(0), "LD_PRELOAD": compiled.library(job.root + "/die.so", DIE_AT_REPORT)}
        )
        others = [job.add(env(rank)) for rank in range(1, size)]
        until(lambda: zero.process.poll() is not None, "the death of rank 0")
    opened(others)
    until(lambda: isinstance(others[0]("put", "key", b"value"), int), "a put")
    if CONTROL:
        assert together(others, "store.close()") == [None] * len(others)


def scenario(place):
    faults = []
    for when, script in SCRIPTS.items():
        folder = f"{place.root}/{when}"
        done = subprocess.run(
            [HOLDFAST, "run", "--nodes=1", "--", "bash", "-c", PROLOGUE + script, sys.executable],
            env=place.env(dir=folder + "/job", snapshot_dir=folder + "/saved", log="off"),
            stderr=subprocess.PIPE,
            text=True,
            timeout=60,
        )
        print(done.stderr)
        assert "exited with code" not in done.stderr
        if (done.returncode == 0) != CONTROL:
            faults.append(f"{when}: it exits with {done.returncode}")
    return "; ".join(faults)


if {"--dies-early", "--dies-late"} & set(sys.argv):
    Job.play(store_without_rank_0)
Place.play(scenario)
