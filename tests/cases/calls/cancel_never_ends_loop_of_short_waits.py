"""pthread_cancel never ends a thread whose waits each last under 0.1 s, so pthread_join hangs."""

import sys
import tempfile

from compiled import build, job

PROGRAM = r"""
#define _GNU_SOURCE
#include <holdfast/holdfast.h>
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
holdfast_store* store;
void* follow(void* unused) {
  for (uint64_t seen = 0;;) {
    holdfast_result r = holdfast_wait(store, "step", 4, seen, HOLDFAST_FOREVER);
    if (r.status == HOLDFAST_OK) seen = r.version;
    holdfast_release(&r);
  }
}
int main(void) {
  if (holdfast_open(NULL, &store).status) return 2;
  if (holdfast_rank(store) == 1) {
    for (time_t end = time(0) + 5; time(0) < end;) holdfast_put(store, "step", 4, "x", 1), usleep(PAUSE * 1000);
    _exit(0);
  }
  pthread_t thread; struct timespec end;
  pthread_create(&thread, NULL, follow, NULL);
  usleep(500000);
  pthread_cancel(thread);
  clock_gettime(CLOCK_REALTIME, &end); end.tv_sec += 3;
  puts(pthread_timedjoin_np(thread, NULL, &end) ? "the thread still runs 3 s after pthread_cancel" : "joined");
  fflush(stdout); _exit(0);
}
"""
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(
        2,
        build(folder, "follow.c", PROGRAM, f"-DPAUSE={300 if '--control' in sys.argv else 20}"),
    )
print(out, err)
sys.exit(2 if code else "joined" not in out)
