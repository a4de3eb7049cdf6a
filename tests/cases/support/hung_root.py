"""The rank that gathers a job hangs at a chosen file operation, and another may launch meanwhile."""

import os
from pathlib import Path

import compiled
from job import let_arrive
from machines import Machines
from place import until

SIZE = 6
STOPPER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
static _Atomic int armed, stopped;
static void note(const char* text, long bytes) {
  const char *after = getenv("STOP_AFTER"), *at = getenv("STOP_AT");
  if (memmem(text, bytes, after, strlen(after))) armed = 1;
  if (armed && memmem(text, bytes, at, strlen(at)) && !stopped++) raise(SIGSTOP);
}
#define NEXT(name) ((long (*)(long, long, long, long))dlsym(RTLD_NEXT, #name))(a, b, c, d)
#define NOTED(name, path) long name(long a, long b, long c, long d) { \
  note((char*)path, strlen((char*)path)); return NEXT(name); }
NOTED(open, a) NOTED(openat, b)
int fsync(int a) { const long b = 0, c = 0, d = 0; note("fsync", 5); return NEXT(fsync); }
long mkdir(long a, long b, long c, long d) {
  note((char*)a, strlen((char*)a));
  if (getenv("NO_ROOM") && strstr((char*)a, "/.tenant.")) return errno = ENOSPC, -1;
  return NEXT(mkdir);
}
long recv(long a, long b, long c, long d) {
  const long got = NEXT(recv);
  if (got > 0 && got <= c) note((char*)b, got);
  return got;
}
"""


def stopping(job, after, at):
    """Variables with which a process stops once, at a path with `at` or at "fsync".

    It must first have used a path with `after`, or have received that."""
    library = job.root + "/stopper.so"
    if not os.path.exists(library):
        compiled.library(library, STOPPER)
    return {"LD_PRELOAD": library, "STOP_AFTER": after, "STOP_AT": at}


def await_stop(rank):
    status = Path(f"/proc/{rank.process.pid}/status")
    until(lambda: "(stopped)" in status.read_text(), "the stop")


class Start:
    """Only rank 0 and the last rank name the series, so that one is the heir."""

    def __init__(self, job):
        self.job, self.machines, self.series = job, Machines(job), job.root + "/saved"

    def spawn(self, rank, restarts=0, waits=False, **variables):
        node = "heirs-node" if rank == SIZE - 1 else f"n{rank}"
        series = {"snapshot_dir": self.series} if rank in (0, SIZE - 1) else {}
        env = self.job.env(rank=rank, size=SIZE, node=node, restarts=restarts, **series)
        self.machines.add(node)
        return self.job.add({**env, **variables}, waits, prefix=self.machines.inside(node))

    def hang_rank_0(self, at, heirs_variables=(), **variables):
        """Its node hangs there once all ranks have arrived. Gives them."""
        zero = self.spawn(0, waits=True, **stopping(self.job, "heirs-node", at), **variables)
        ranks = [zero, *(self.spawn(rank, waits=True) for rank in range(1, SIZE - 1))]
        let_arrive(ranks)
        ranks.append(self.spawn(SIZE - 1, **dict(heirs_variables)))
        await_stop(zero)
        self.machines.cut("n0")
        return ranks

    def wake(self, zero):
        self.machines.mend("n0")
        zero.resume()

    def why_it_saves_apart(self):
        code, text = self.job.tool("snapshot")
        assert code == 0, text
        return not list(Path(self.series).glob("snapshot-*")) and f"the store saves apart: {text}"
