"""pthread_cancel never ends a thread whose barriers each last under 0.1 s, so pthread_join hangs."""

import sys
import tempfile

from compiled import build, job

PROGRAM = r"""
#define _GNU_SOURCE
#include <holdfast/ensemble.h>
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
holdfast_store* store;
void* steps(void* unused) {
  for (int step = 0;; ++step) {
    char name[20];
    if (holdfast_rank(store) == 1) usleep(PAUSE * 1000);
    if (holdfast_barrier(store, name, sprintf(name, "%d", step), HOLDFAST_FOREVER, NULL, 0).status) _exit(2);
  }
}
int main(void) {
  if (holdfast_open(NULL, &store).status) return 2;
  pthread_t thread; struct timespec end;
  pthread_create(&thread, NULL, steps, NULL);
  if (holdfast_rank(store) == 1) sleep(5), _exit(0);
  usleep(500000);
  pthread_cancel(thread);
  clock_gettime(CLOCK_REALTIME, &end); end.tv_sec += 3;
  puts(pthread_timedjoin_np(thread, NULL, &end) ? "the thread still runs 3 s after pthread_cancel" : "joined");
  fflush(stdout); _exit(0);
}
"""
with tempfile.TemporaryDirectory() as folder:
    pause = 300 if "--control" in sys.argv else 20
    code, out, err = job(2, build(folder, "steps.c", PROGRAM, f"-DPAUSE={pause}"))
print(out, err)
sys.exit(2 if not out else "joined" not in out)
