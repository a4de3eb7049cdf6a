"""On Lustre, a power cut just after a reported save leaves it under its partial name.

Since 2.16 its client commits names only at the first sync of a regular file, and never for the sync
of a directory. A preloaded library stands in for that: it notes a snapshot's rename until such a
sync, and the power cut undoes what is still noted. In the control any sync commits.
"""

import os
from pathlib import Path

import compiled
from block_store import BLOCKS, fault_in, preloading, put, save, serve
from saving import CONTROL, main

JOURNAL = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static ino_t synced[1000];
static _Atomic int count;
static const char* note(const char* name) {
  static __thread char path[1024];
  snprintf(path, sizeof path, "%s/%s", getenv("ROOT"), name);
  return path;
}
int rename(const char* from, const char* to) {
  if (strstr(to, "/snapshot-") && !strstr(to, ".partial-")) {
    FILE* file = fopen(note("uncommitted"), "w");
    fprintf(file, "%s\n%s", from, to);
    fclose(file);
    fclose(fopen(note("renamed"), "w"));
  }
  return syscall(SYS_renameat, -100, from, -100, to);
}
int fsync(int file) {
  struct stat status;
  fstat(file, &status);
  int is_first = S_ISREG(status.st_mode);
  for (int index = 0; index < count; ++index) is_first &= synced[index] != status.st_ino;
  if (is_first) synced[count++] = status.st_ino;
  if (is_first || ALWAYS) unlink(note("uncommitted"));
  return syscall(SYS_fsync, file);
}
"""


def scenario(place):
    library = compiled.library(place.root + "/journal.so", JOURNAL, f"-DALWAYS={int(CONTROL)}")
    serve(place)
    save(place)
    put(place, {"state": b"a day of work"})
    save(place, prefix=preloading(library))
    assert place.has("renamed")
    if place.has("uncommitted"):
        old, new = Path(place.root, "uncommitted").read_text().splitlines()
        os.rename(new, old)
    return fault_in(place.saved, {**BLOCKS, "state": b"a day of work"})


main(scenario)
