"""A `finish` that ended `Unknown` and is repeated through a new handle of the ledger gives 0, though
it stored the result, so `finish` is true for no claim of that task.

Guests in C each finish a task while the ranks are paused, and then repeat the call. One opens the
ledger anew, one also passes copies of its claim, and one attaches anew. With --control they keep
their handles. A further call, with a copy that was taken before the repeat, must give 0.
"""

import subprocess
import time

import compiled
from job import CONTROL, run

SOURCE = r"""
#include <holdfast/ensemble.h>
#include <holdfast/holdfast.h>
#include <stdio.h>
#include <string.h>
int main(int argc, char** argv) {
  const char* way = argv[1];
  holdfast_store* store; holdfast_ledger* ledger; holdfast_claim claim;
  if (holdfast_attach(NULL, &store).status) return 2;
  if (holdfast_ledger_open(store, way, strlen(way), 4, 600, &ledger).status) return 2;
  if (holdfast_ledger_claim(ledger, &claim).status) return 2;
  puts("claimed"); fflush(stdout); getchar();
  holdfast_claim copy = claim;
  holdfast_result r = holdfast_ledger_finish(ledger, strcmp(way, "copy") ? &claim : &copy, "x", 1);
  puts(r.status == HOLDFAST_UNKNOWN ? "Unknown" : r.message); fflush(stdout); getchar();
  if (argc > 2) {
    holdfast_ledger_free(ledger);
    if (!strcmp(way, "store")) {
      holdfast_close(store, 5); holdfast_free(store);
      if (holdfast_attach(NULL, &store).status) return 2;
    }
    if (holdfast_ledger_open(store, way, strlen(way), 4, 600, &ledger).status) return 2;
  }
  copy = claim;
  r = holdfast_ledger_finish(ledger, &claim, "x", 1);
  holdfast_result again = holdfast_ledger_finish(ledger, &copy, "x", 1);
  printf("%d %d %d\n", r.status || again.status, (int)r.number, (int)again.number);
}
"""


def scenario(job):
    program = compiled.build(job.root, "guest.c", SOURCE)
    ranks = job.ranks(3)
    guests = {}
    for way in ("handle", "copy", "store"):
        command = [program, way] + ["anew"] * (not CONTROL)
        guest = subprocess.Popen(
            command, env=job.quiet_env(), stdin=-1, stdout=-1, text=True, bufsize=1
        )
        job.all.append(guest)
        assert guest.stdout.readline() == "claimed\n"
        guests[way] = guest
    for rank in ranks:
        rank.pause()
    time.sleep(0.05)
    for guest in guests.values():
        guest.stdin.write("\n")
    for guest in guests.values():
        assert (got := guest.stdout.readline()) == "Unknown\n", got
    for rank in ranks:
        rank.resume()
    time.sleep(3)
    wrong = {}
    for way, guest in guests.items():
        progress = f"store.ledger({way!r}, 4).progress()"
        print(f"{way}: finished before the repeat:", ranks[0](progress))
        guest.stdin.write("\n")
        status, *numbers = guest.stdout.readline().split()
        assert status == "0" and ranks[0](progress) == 1
        if numbers != ["1", "0"]:
            wrong[way] = numbers
    return wrong and f"the task's only claim finished it, and finish gave {wrong}"


run(scenario)
