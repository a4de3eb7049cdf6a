"""`renew` of a claim that stands, through another handle of the same ledger and store, is OK with 0,
which means "taken over or finished". The lease is not renewed. A worker that believes it drops its
task; through the first handle the same claim gives 1.

Promise: ensemble.h: "Begins the lease afresh. `number` is 0 if the task has been taken over or
finished, else 1." A claim is a plain struct, and `finish` takes it "through any handle of the
ledger".

The second handle has claimed a task of the same page while a rank owned the other. That rank is killed,
and the first handle takes its task over. With --control the claim is renewed through the first handle.
Needs gcc and NumPy.
"""

import subprocess

import compiled
from job import CONTROL, run

SOURCE = r"""
#include <holdfast/ensemble.h>
#include <stdio.h>
#include <stdlib.h>
#define MUST(call) if ((call).status) return 2
int main(int count, char** words) {
  const int64_t tasks = atoll(words[1]), held = atoll(words[2]);
  holdfast_store* store;
  holdfast_ledger *first, *second;
  holdfast_claim claim;
  MUST(holdfast_attach(NULL, &store));
  MUST(holdfast_ledger_open(store, "tasks", 5, tasks, 600, &first));
  MUST(holdfast_ledger_open(store, "tasks", 5, tasks, 600, &second));
  MUST(holdfast_ledger_claim(second, &claim));
  MUST(holdfast_ledger_finish(second, &claim, "x", 1));
  puts("worked"); fflush(stdout); getchar();
  MUST(holdfast_ledger_claim(first, &claim));
  if (claim.index != held) return 2;
  holdfast_result renewed = holdfast_ledger_renew(count > 3 ? first : second, &claim);
  holdfast_result stands = holdfast_ledger_renew(first, &claim);
  printf("%d %d %d\n", renewed.status, (int)renewed.number, !stands.status && stands.number);
}
"""
TASKS = 48  # Two in each page.
# Leaves a page with one task that this rank holds, and one that is free.
WORK = f"""
ledger = store.ledger("tasks", {TASKS}, lease=600)
for _ in range({TASKS - 2}):
    next(ledger).finish()
held = next(ledger)
held.index
"""


def scenario(job):
    program = compiled.build(job.root, "guest.c", SOURCE)
    ranks = job.ranks(6)
    held = ranks[5](WORK)
    command = [program, str(TASKS), str(held)] + ["same handle"] * CONTROL
    env = job.quiet_env(retry_for=60)
    guest = subprocess.Popen(command, env=env, stdin=-1, stdout=-1, text=True, bufsize=1)
    job.all.append(guest)
    assert guest.stdout.readline() == "worked\n"
    ranks[5].kill()
    answer = guest.communicate("\n", timeout=90)[0]
    status, number, stands = map(int, answer.split())
    assert stands, "the claim was meant to stand"
    print(f"renew gave status {status} and {number}; through the claim's own handle it gives 1")
    return (status, number) == (0, 0) and "renew says that a standing claim was taken over"


run(scenario)
