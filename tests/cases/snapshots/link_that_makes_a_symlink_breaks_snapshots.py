"""Where `link` makes a symbolic link, a job closes with success and no kept snapshot can be read.

BeeGFS does that with `sysCreateHardlinksAsSymlinks`, and a preloaded library stands in for it.
Rotation then removes the files that the links lead to. In the control `link` is refused.
"""

import compiled
from block_store import faults_of_kept, preloading, save, serve, stop
from saving import CONTROL, main

LINK = r"""
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int link(const char* from, const char* to) {
  if (!strstr(to, "/range-")) return syscall(SYS_linkat, -100, from, -100, to, 0);
  if (REFUSES) return errno = EPERM, -1;
  return symlink(from, to);
}
"""


def scenario(place):
    library = compiled.library(place.root + "/link.so", LINK, f"-DREFUSES={int(CONTROL)}")
    ranks = serve(place, preloading(library))
    for _ in range(2):
        save(place)
    stop(place, ranks)
    faults = faults_of_kept(place)
    assert len(faults) == 2
    return next(filter(None, faults), None)


main(scenario)
