"""Rank 0's node hangs as it claims the series. It wakes beside its heir's store, and ousts that."""

# Needs: root.
# In the control it never wakes.

import signal
from pathlib import Path

import compiled
from job import let_arrive, opened, run
from machines import Machines
from place import CONTROL, until

SIZE = 6
STOP_AT_CLAIM = """
#include <signal.h>
#include <string.h>
#include <fcntl.h>
#include <sys/stat.h>
int mkdir(const char* path, mode_t mode) {
  static int stops;
  if (strstr(path, "/.tenant.") && stops++ == 0) raise(SIGSTOP);
  return mkdirat(AT_FDCWD, path, mode);
}
"""


def scenario(job):
    machines, series = Machines(job), job.root + "/saved"

    def spawn(rank, **more):
        return machines.spawn(rank, SIZE, f"n{rank}", snapshot_dir=series, **more)

    machines.add("n0")
    env = job.env(rank=0, size=SIZE, node="n0", snapshot_dir=series)
    env["LD_PRELOAD"] = compiled.library(job.root + "/stop.so", STOP_AT_CLAIM)
    zero = job.add(env, waits=True, prefix=machines.inside("n0"))
    others = [spawn(rank, waits=True) for rank in range(1, SIZE - 1)]
    let_arrive([zero, *others])
    others.append(spawn(SIZE - 1))
    until(lambda: "(stopped)" in Path(f"/proc/{zero.process.pid}/status").read_text(), "the stop")
    machines.cut("n0")
    opened(others)
    until(lambda: isinstance(others[0]("put", "state", b"work"), int), "a put")
    answer = "open"
    if not CONTROL:
        machines.mend("n0")
        zero.process.send_signal(signal.SIGCONT)
        answer = zero.answer(30)
    code, text = job.tool("snapshot")
    assert code == 0, text
    if not list(Path(series).glob("snapshot-*")):
        return f"the store no longer saves in its series: {text}"
    return answer != "open" and f"rank 0 does not join: {answer}"


run(scenario)
