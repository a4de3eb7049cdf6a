"""A shared file system that hangs or fails for a while, as a library to preload."""

import os

import compiled

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <unistd.h>
static int fails(const char* path) {
  if (!path || strncmp(path, SHARED, strlen(SHARED))) return 0;
  int error = errno;
  while (access(ROOT "/hangs", F_OK) == 0) usleep(20000);
  int is_failing = access(ROOT "/fails", F_OK) == 0;
  errno = is_failing ? EIO : error;
  return is_failing;
}
#define WRAP(name, path, failure) long name(long a, long b, long c, long d) { \
  if (fails((const char*)path)) return failure; \
  return ((long (*)(long, long, long, long))dlsym(RTLD_NEXT, #name))(a, b, c, d); }
WRAP(open, a, -1) WRAP(open64, a, -1) WRAP(openat, b, -1) WRAP(openat64, b, -1)
WRAP(stat, a, -1) WRAP(lstat, a, -1) WRAP(mkdir, a, -1) WRAP(rename, a, -1)
WRAP(fopen64, a, 0) WRAP(opendir, a, 0) WRAP(realpath, a, 0)
"""


class Outage:
    """Of all that is in the job's directory, for commands that have `prefix` before them."""

    def __init__(self, place):
        self.root = place.root
        paths = f'-DROOT="{place.root}"', f'-DSHARED="{place.dir}"'
        library = compiled.library(place.root + "/outage.so", SOURCE, *paths)
        self.prefix = ["sh", "-c", f'LD_PRELOAD="$LD_PRELOAD {library}" exec "$@"', "-"]

    def begin(self, kind):
        """Calls with a path then wait ("hangs") or end with EIO ("fails")."""
        self.flag = f"{self.root}/{kind}"
        open(self.flag, "w").close()

    def end(self):
        os.remove(self.flag)
