"""A rank serves nobody while a signal handler runs on a thread that was in a wait.

Each rank waits for a key, and gets a signal whose handler takes 10 s, as one does that writes a
restart file. The handler makes no call. Meanwhile every get from another thread ends UNAVAILABLE.

Promise: docs/startup.md (a rank has a thread of its own, which takes no signals) and holdfast.h
(threads may share every handle). There is no failure.

With --control the signal comes while the main thread is outside the library. Needs gcc.
"""

# Expected to fail in some runs: bug 3326.

import sys
import tempfile

from compiled import build, job
from place import CONTROL, give_up, verdict

PROGRAM = r"""
#include <holdfast/holdfast.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

static holdfast_store* store;
static atomic_int stage;
static void write_restart_file(int number) {
  stage = 1;
  sleep(10);
  stage = 2;
}
static void* get_meanwhile(void* main_thread) {
  usleep(1050000);
  pthread_kill(*(pthread_t*)main_thread, SIGUSR1);
  while (stage == 0) usleep(1000);
  int gets = 0, answered = 0;
  for (; stage == 1; usleep(100000)) {
    const holdfast_status status = holdfast_get(store, "key", 3).status;
    if (stage != 1) break;
    ++gets;
    answered += status == HOLDFAST_NOT_FOUND;
  }
  printf("%d %d\n", gets, answered);
  return NULL;
}
int main(int count, char** arguments) {
  if (holdfast_open(NULL, &store).status != HOLDFAST_OK) return 2;
  signal(SIGUSR1, write_restart_file);
  pthread_t self = pthread_self(), other;
  pthread_create(&other, NULL, get_meanwhile, &self);
  while (stage != 2) count > 1 ? sleep(3) : holdfast_wait(store, "input", 5, 0, 3).status;
  pthread_join(other, NULL);
  return holdfast_close(store, HOLDFAST_FOREVER).status;
}
"""
with tempfile.TemporaryDirectory() as folder:
    code, out, errors = job(5, build(folder, "handler.c", PROGRAM), *["outside"] * CONTROL)
counts = [[int(word) for word in line.split()] for line in out.splitlines()]
if code != 0 or len(counts) != 5:
    print(out, errors, file=sys.stderr)
    give_up("the job failed")
gets, answered = map(sum, zip(*counts))
print(f"{answered} of {gets} gets were answered while the handlers ran")
verdict(any(made >= 3 and good == 0 for made, good in counts) and "a rank answered no get")
