"""Libraries to preload, which make the files of snapshots slow to sync or to write."""

import compiled

SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_range(int file) {
  char link[40], path[1024] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/range-");
}
#ifdef IN_WRITE
ssize_t write(int file, const void* bytes, size_t size) {
  if (lseek(file, 0, SEEK_CUR) == 0 && is_range(file)) { ON_SYNC; }
  return syscall(SYS_write, file, bytes, size);
}
#else
int fsync(int file) {
  if (is_range(file)) { ON_SYNC; }
  return syscall(SYS_fsync, file);
}
#endif
"""

SLOW_WRITES = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void delay(int file, size_t size) {
  char link[40], path[1024] = "";
  if (size > 65536) {
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/range-")) usleep(size / 5);
  }
}
ssize_t write(int file, const void* bytes, size_t size) {
  delay(file, size);
  return syscall(SYS_write, file, bytes, size);
}
#ifdef SLOW_READS
ssize_t read(int file, void* bytes, size_t size) {
  delay(file, size);
  return syscall(SYS_read, file, bytes, size);
}
#endif
#ifdef NO_LINKS
#include <errno.h>
int link(const char* from, const char* to) {
  if (!strstr(to, "/range-")) return syscall(SYS_linkat, -100, from, -100, to, 0);
  errno = EPERM;
  return -1;
}
#endif
"""


def slow_writes(place, megabytes=5, *flags):
    """Gives the library with which each rank writes those files at so many MB/s.

    With -DSLOW_READS it also reads them so. With -DNO_LINKS it cannot share them.
    """
    source = SLOW_WRITES.replace("size / 5", f"size / {megabytes}")
    return compiled.library(place.root + "/slow_disk.so", source, *flags)


def on_sync(place, statement, *flags):
    """Gives the words to put before a command, so that it runs the C `statement` before it syncs
    a range's `file`."""
    library = compiled.library(
        place.root + "/slow_disk.so", SOURCE, "-DON_SYNC=" + statement, *flags
    )
    return ["sh", "-c", f'LD_PRELOAD="$LD_PRELOAD {library}" exec "$@"', "-"]


def on_write(place, statement):
    """The same, before the first write to such a file."""
    return on_sync(place, statement, "-DIN_WRITE")
