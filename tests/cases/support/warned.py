"""A job under Slurm gets SIGTERM as a mere warning, for which `launch` traces its ranks."""

import tempfile

import compiled
from slurm import give_up, play

# `await_hold` tells that the rank is ready, and returns once `launch` has had time to trace it.
PROLOGUE = r"""
#include <holdfast/holdfast.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>
static volatile sig_atomic_t is_told;
static void on_sigterm(int number) { is_told = number; }
static void start(void* (*body)(void*), void* argument) {
  pthread_t thread;
  pthread_create(&thread, NULL, body, argument);
}
static holdfast_store* open_store(void) {
  holdfast_store* store;
  signal(SIGTERM, on_sigterm);
  if (holdfast_open(NULL, &store).status != HOLDFAST_OK) exit(99);
  return store;
}
static void await_hold(void) {
  fclose(fopen("ready", "a"));
  while (!is_told) usleep(10000);
  usleep(300000);
}
"""


def warn(program):
    """Runs that C program as three ranks. Returns all that the job printed."""
    with tempfile.TemporaryDirectory() as folder:
        path = compiled.build(folder, "rank.c", PROLOGUE + program, "-D_GNU_SOURCE")
        output = play(
            f"""sbatch --nodes=3 job.sbatch {path}; await test -e ready; sleep 3
            scancel --signal=TERM 1
            await job_has_ended; cat holdfast-1/launch.out""",
            timeout=60,
        )
    print(output)
    if "Submitted" not in output:
        give_up("the job did not start")
    return output
