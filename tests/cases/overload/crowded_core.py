"""Calls take over 2 s on a crowded core, beyond their own threads' waits for it."""

# Needs: cores.
# Expected to fail in some runs: bug 115.

import ctypes
import os
import threading
import time

import compiled
from lab import CONTROL, put, run, say

# Times each call from within the interpreter's wait for its lock, which is not the library's.
STOPWATCH = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <holdfast/holdfast.h>
#include <stdio.h>
#include <time.h>

static _Thread_local double took;
double last_call_took(void) { return took; }

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static double starved(void) {
  double nanoseconds = 0;
  FILE* file = fopen("/proc/thread-self/schedstat", "r");
  fscanf(file, "%*f %lf", &nanoseconds);
  fclose(file);
  return nanoseconds / 1e9;
}

/* The time less the wait for a processor, read again if such a wait came in between. */
double unstarved(void) {
  for (;;) {
    const double before = starved(), time = now();
    if (starved() == before) return time - before;
  }
}

holdfast_result holdfast_run(holdfast_store* store, const holdfast_call* call) {
  __typeof__(&holdfast_run) real = dlsym(RTLD_NEXT, "holdfast_run");
  const double began = unstarved();
  const holdfast_result result = real(store, call);
  took = unstarved() - began;
  return result;
}
"""


def flood(store, seconds):
    from holdfast import Call

    end, calls = time.monotonic() + seconds, [Call.get(f"k/{n}") for n in range(20000)]
    queue = store.queue()
    while time.monotonic() < end:
        for _ in range(6):
            queue.submit(calls)
        while queue.collect():
            pass


def plain_calls(store, seconds, floods):
    took, end = [], time.monotonic() + seconds
    stopwatch = ctypes.PyDLL(None)
    last_call_took, unstarved = stopwatch.last_call_took, stopwatch.unstarved
    last_call_took.restype = unstarved.restype = ctypes.c_double

    def work(n):
        while time.monotonic() < end:
            began = unstarved()
            put(store, f"own/{store.rank}/{n}", 8)
            whole = round(unstarved() - began, 3)
            took.append((round(last_call_took(), 3), whole))
            time.sleep(0.05)

    threads = [threading.Thread(target=work, args=(n,)) for n in range(4)]
    if floods:
        threads.append(threading.Thread(target=flood, args=(store, seconds)))
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return max(own for own, _ in took), max(whole for _, whole in took)


def scenario(job):
    flags = "-shared", "-fPIC", "-Wl,--no-as-needed"
    os.environ["LD_PRELOAD"] = compiled.build(job.root, "stopwatch.c", STOPWATCH, *flags)
    ranks = job.launch(18)
    del os.environ["LD_PRELOAD"]
    core = {max(os.sched_getaffinity(0))}
    for rank in ranks:
        rank.pin(core)
    for _ in range(0 if CONTROL else 90):
        job.spawn(None, node=0, cores=core, program=["sh", "-c", "while :; do :; done"])
    for rank in ranks[6:]:
        rank.pause()  # No majority, so each call lasts until its deadline.
    for r, rank in enumerate(ranks[:6]):
        rank.start(plain_calls, 20, r < 3 and not CONTROL)
    longest, whole = zip(*(rank.answer() for rank in ranks[:6]))
    say("each rank's longest put, with a processor:", whole, "; in the library:", longest)
    assert min(longest) > 0, "no call was timed"
    if max(whole) > 2:
        return f"a put took {max(whole)} s, less its own wait for a processor"


if __name__ == "__main__":
    run(scenario)
