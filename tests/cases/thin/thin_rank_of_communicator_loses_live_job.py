"""A thin rank that opened from a communicator gets `Closed` from a running job, once other ranks have left."""

# No fault. 32 nodes of 3 ranks, of which 2 store, open by `all_gather` (as holdfast_open_mpi does), with no
# HOLDFAST_DIR. One rank of each node works on: the thin rank of 12 nodes, and the first of the others.
# The rest finish early and call `leave`. The thin ranks go on putting. Each knows only its own node's storers and a fixed sample of at most 64 others
# (ThinGather::follow), and never learns more. When those have left it takes the job for dead.
# --control also sets HOLDFAST_DIR. Promises: F1, F4, and C12 (`Closed` only after the job's end).

import subprocess

import compiled
from place import CONTROL, Place, give_up

PROGRAM = r"""
#define _GNU_SOURCE
#include <holdfast/ensemble.h>
#include <holdfast/holdfast.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
enum { kWidth = 3, kSize = 32 * kWidth, kWorkers = 12 };
struct { pthread_barrier_t barrier; _Atomic int left; char bytes[1 << 24]; }* shared;
int rank;
int gather(void* context, const void* mine, void* all, size_t size) {
  memcpy(shared->bytes + rank * size, mine, size);
  pthread_barrier_wait(&shared->barrier);
  memcpy(all, shared->bytes, kSize * size);
  pthread_barrier_wait(&shared->barrier);
  return 0;
}
void work(void) {
  char node[16], domain[16];
  sprintf(node, "n%d", rank / kWidth), sprintf(domain, "d%d", rank / kWidth % 4);
  holdfast_options options = holdfast_default_options();
  options.rank = rank, options.size = kSize, options.node = node, options.domain = domain;
  options.all_gather = gather, options.retry_for = 60;
  holdfast_store* store;
  holdfast_result result = holdfast_open(&options, &store);
  if (result.status) printf("open failed: %s\n", result.message), exit(0);
  pthread_barrier_wait(&shared->barrier);
  if (rank % kWidth == 0 && rank >= kWorkers * kWidth) pause();
  if (rank % kWidth < kWidth - 1 || rank >= kWorkers * kWidth) holdfast_leave(store), ++shared->left, exit(0);
  const time_t began = time(0);
  int puts = 0;
  /* Until the storers that can leave have left, and 12 s more. */
  for (time_t end = began + 90; time(0) < end && result.status != HOLDFAST_CLOSED; usleep(200000), ++puts) {
    if (shared->left >= kSize - 32 && end > time(0) + 12) end = time(0) + 12;
    result = holdfast_put(store, node, strlen(node), &puts, sizeof puts);
  }
  printf("rank %d: put %d (%d have left) after %ld s: %s %s\n", rank, puts, shared->left, time(0) - began, holdfast_status_name(result.status), result.status ? result.message : "");
  fflush(stdout);
  holdfast_close(store, 5);
  exit(0);
}
int main(void) {
  shared = mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_barrierattr_t attributes;
  pthread_barrierattr_init(&attributes), pthread_barrierattr_setpshared(&attributes, 1);
  pthread_barrier_init(&shared->barrier, &attributes, kSize);
  pid_t children[kSize];
  alarm(280);
  for (rank = 0; rank < kSize; ++rank)
    if (!(children[rank] = fork())) prctl(PR_SET_PDEATHSIG, SIGKILL), work();
  for (rank = kWidth - 1; rank < kWorkers * kWidth; rank += kWidth) waitpid(children[rank], 0, 0);
  return 0;
}
"""


def scenario(place):
    program = compiled.build(place.root, "rank.c", PROGRAM, "-O1")
    env = place.env(storers=2, address="127.0.0.1", memory="32MiB", log="off")
    if not CONTROL:
        del env["HOLDFAST_DIR"]
    lines = subprocess.run(
        [program], env=env, stdout=subprocess.PIPE, text=True
    ).stdout.splitlines()
    print(*lines, sep="\n")
    if len(lines) != 12 or any(line.startswith("open failed") for line in lines):
        give_up("not all thin ranks ran")
    closed = [line for line in lines if ": closed" in line.lower()]
    return (
        closed and f"{len(closed)} thin ranks got Closed, while {12 - len(closed)} went on writing"
    )


Place.play(scenario)
