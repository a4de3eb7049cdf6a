"""A job cannot resume if rank 0 may not enter its snapshot, and the rank that it asks instead dies.

That one crashes as it claims the series. In the control it lives.
"""

# Needs: root.
# Expected to fail in some runs: bug 3466.

import os

import compiled
from archiving import AS_STRANGER
from saving import CONTROL, HOLDFAST, main, until

SIZE, COLLEAGUE = 6, 1234
FILL = """
import holdfast
with holdfast.open(retry_for=60) as store: store.put("state", b"saved")
"""
CRASH = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/stat.h>
int mkdir(const char* path, mode_t mode) {
  if (strstr(path, "/.tenant.")) raise(SIGKILL);
  return mkdirat(AT_FDCWD, path, mode);
}
"""


def scenario(place):
    assert place.run(3, FILL, **place.saving()).wait(100) == 0
    place.dir += "-resumed"
    os.chown(snapshot := place.saved + "/snapshot-000001", COLLEAGUE, COLLEAGUE)
    os.chmod(snapshot, 0o750)
    library = compiled.library(place.root + "/crash.so", CRASH)
    preload = ["sh", "-c", f'LD_PRELOAD="$LD_PRELOAD {library}" exec "$@"', "-"]
    prefixes = {0: AS_STRANGER, 1: [] if CONTROL else preload}
    ranks = [
        place.rank(
            rank, SIZE, [*prefixes.get(rank, []), HOLDFAST, "serve"], **place.saving(timeout=30)
        )
        for rank in range(SIZE)
    ]
    until(lambda: ranks[2].poll() or place.tool("get", "state", timeout=1)[0] == 0, "an end", 120)
    return ranks[2].poll() and "a healthy rank ended: " + ranks[2].output().splitlines()[-1]


main(scenario)
