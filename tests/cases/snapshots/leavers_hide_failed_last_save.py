"""If its ranks end by `leave`, or by an exit with the store open, a job whose last snapshot fails exits with 0.

Both are documented ways to end a rank. The last ranks serve on until the job closes, try for 20 s to
save it, log the failure, and exit with 0. So `holdfast run ... && next` goes on, as would a Slurm job
with afterok, and the next run has old data. The case ends a C program from main with the store open,
and a Python program by store.leave().

Promise: docs/snapshots.md (a failed last snapshot is reported, and fails the ranks); holdfast.h
says that a leaver "serves on, as in holdfast_close". The same was fixed for implicit closes
(tests/cases/snapshots/implicit_close_hides_failed_last_save.py), and for `serve` when it leaves.
Control: the same fault, but the programs call close. They fail.
Needs: gcc.
"""

import os

from compiled import build
from saving import CONTROL, HOLDFAST, main, until

C = r"""
#include <holdfast/holdfast.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char** words) {
  holdfast_store* store;
  if (holdfast_open(NULL, &store).status != HOLDFAST_OK) return 9;
  if (holdfast_put(store, "key", 3, "new", 3).status != HOLDFAST_OK) return 9;
  while (access(words[1], F_OK) != 0) usleep(10000);
  return CLOSES && holdfast_close(store, 100).status != HOLDFAST_OK;
}
"""
PYTHON = f"""
import holdfast, os, sys, time
store = holdfast.open()
store.put("key", b"new")
while not os.path.exists(sys.argv[1]): time.sleep(0.01)
store.{"close" if CONTROL else "leave"}()
"""


def scenario(place):
    programs = {
        "exit": [build(place.root, "rank.c", C, f"-DCLOSES={int(CONTROL)}")],
        "leave": place.python(PYTHON),
    }
    jobs = {}
    for name, program in programs.items():
        where = {"dir": f"{place.root}/{name}", "snapshot_dir": f"{place.root}/{name}-saved"}
        command = [HOLDFAST, "run", "--nodes", "6", "--", *program, place.root + "/go"]
        jobs[name] = place.start(command, **where)
        until(lambda: place.tool("get", "key", **where) == (0, "new"), "the put")  # noqa: B023
        os.rename(where["snapshot_dir"], where["snapshot_dir"] + ".away")  # The file system goes.
        place.touch(name + "-saved")
    place.touch("go")
    hidden = []
    for name, job in jobs.items():
        code = job.wait(120)
        print(name, "exits with", code, "after:", job.output().splitlines()[-1])
        assert "could not save itself" in job.output(), job.output()
        hidden += [name] * (code == 0)
    return hidden and f"the job succeeded with no last snapshot, as its ranks ended by {hidden}"


main(scenario)
