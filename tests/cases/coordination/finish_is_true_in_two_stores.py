"""A ledger's `finish` is true twice for one task. It ends `Unknown`, and is repeated through its own
store and through one other, as the header allows. Both say that they have finished the task.

Promise: ensemble.h, docs/ensembles.md ("`finish` is true exactly once") and ensemble.h ("`number`
is 1 for exactly one claim of each task, and then only once", "One other store may repeat it too").
It is the rest of bug 696.

A guest in C keeps a copy of its failed claim, as one does who hands it to another thread or process.
With --control both repeats go through the first store. Needs gcc and NumPy.
"""

import subprocess
import time

import compiled
from job import CONTROL, run

SOURCE = r"""
#include <holdfast/ensemble.h>
#include <stdio.h>
static holdfast_result repeat(holdfast_ledger* ledger, holdfast_claim* claim) {
  holdfast_result got = holdfast_ledger_finish(ledger, claim, "x", 1);
  for (int tries = 0; tries < 20 && (got.status == HOLDFAST_UNKNOWN || got.status == HOLDFAST_UNAVAILABLE); ++tries)
    got = holdfast_ledger_finish(ledger, claim, "x", 1);
  return got;
}
int main(int count, char** words) {
  holdfast_store *store, *other_store;
  holdfast_ledger *ledger, *other;
  holdfast_claim claim;
  if (holdfast_attach(NULL, &store).status || holdfast_attach(NULL, &other_store).status) return 2;
  if (holdfast_ledger_open(store, "tasks", 5, 1, 600, &ledger).status) return 2;
  if (holdfast_ledger_open(count > 1 ? store : other_store, "tasks", 5, 1, 600, &other).status) return 2;
  if (holdfast_ledger_claim(ledger, &claim).status) return 2;
  puts("claimed"); fflush(stdout); getchar();
  puts(holdfast_status_name(holdfast_ledger_finish(ledger, &claim, "x", 1).status));
  fflush(stdout); getchar();
  holdfast_claim copy = claim;
  holdfast_result first = repeat(ledger, &claim), second = repeat(other, &copy);
  printf("%d %d %d\n", first.status, !first.status && first.number, !second.status && second.number);
}
"""


def scenario(job):
    program = compiled.build(job.root, "guest.c", SOURCE)
    ranks = job.ranks(3)
    command = [program] + ["one store"] * CONTROL
    guest = subprocess.Popen(
        command, env=job.quiet_env(), stdin=-1, stdout=-1, text=True, bufsize=1
    )
    job.all.append(guest)
    assert guest.stdout.readline() == "claimed\n"
    for rank in ranks:
        rank.pause()
    guest.stdin.write("\n")
    assert (got := guest.stdout.readline()) == "unknown\n", got
    for rank in ranks:
        rank.resume()
    time.sleep(3)
    guest.stdin.write("\n")
    status, *trues = map(int, guest.stdout.readline().split())
    assert status == 0 and ranks[0]("store.ledger('tasks', 1).progress()") == 1
    print("the repeats gave", trues)
    return sum(trues) != 1 and f"finish was true {sum(trues)} times for the ledger's only task"


run(scenario)
