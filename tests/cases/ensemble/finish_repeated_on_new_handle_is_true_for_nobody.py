"""A `finish` that ended `Unknown` and is repeated through a new handle of the ledger gives 0, though
it stored the result, so `finish` is true for no claim of that task.

A guest in C finishes a task while the ranks are paused. It opens the ledger anew, and repeats the
call with the same claim. With --control it keeps the handle.
"""

# Expected to fail: bug 696.

import subprocess
import time

import compiled
from procs import CONTROL, run

SOURCE = r"""
#include <holdfast/ensemble.h>
#include <holdfast/holdfast.h>
#include <stdio.h>
int main(int argc, char** argv) {
  holdfast_store* store; holdfast_ledger* ledger; holdfast_claim claim;
  if (holdfast_attach(NULL, &store).status) return 2;
  if (holdfast_ledger_open(store, "tasks", 5, 4, 600, &ledger).status) return 2;
  if (holdfast_ledger_claim(ledger, &claim).status) return 2;
  puts("claimed"); fflush(stdout); getchar();
  holdfast_result r = holdfast_ledger_finish(ledger, &claim, "x", 1);
  puts(r.status == HOLDFAST_UNKNOWN ? "Unknown" : r.message); fflush(stdout); getchar();
  if (argc > 1) {
    holdfast_ledger_free(ledger);
    if (holdfast_ledger_open(store, "tasks", 5, 4, 600, &ledger).status) return 2;
  }
  r = holdfast_ledger_finish(ledger, &claim, "x", 1);
  printf("%d %d\n", r.status, (int)r.number);
}
"""


def scenario(job):
    program = compiled.build(job.root, "guest.c", SOURCE)
    ranks = job.ranks(3)
    command = [program] + ["anew"] * (not CONTROL)
    guest = subprocess.Popen(command, env=job.env(), stdin=-1, stdout=-1, text=True, bufsize=1)
    job.all.append(guest)
    assert guest.stdout.readline() == "claimed\n"
    for rank in ranks:
        rank.pause()
    time.sleep(0.05)
    guest.stdin.write("\n")
    assert (got := guest.stdout.readline()) == "Unknown\n", got
    for rank in ranks:
        rank.resume()
    time.sleep(3)
    print("finished before the repeat:", ranks[0]("store.ledger('tasks', 4).progress()"))
    guest.stdin.write("\n")
    status, number = guest.stdout.readline().split()
    assert status == "0" and ranks[0]("store.ledger('tasks', 4).progress()") == 1
    return number == "0" and "the task's only claim finished it, and finish gave 0"


run(scenario)
