"""A program whose main thread ends by `pthread_exit` never exits while a store is open.

POSIX has the end of the last thread call exit(0), but the library's own threads run on. They block all
signals, so not even SIGTERM ends the process. With --control the main thread joins and returns.
Needs gcc.
"""

import subprocess

from compiled import build
from job import CONTROL, run

PROGRAM = r"""
#include <holdfast/holdfast.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static holdfast_store* store;
static void open_store(void) {
  if ((getenv("HOLDFAST_RANK") ? holdfast_open(NULL, &store) : holdfast_attach(NULL, &store)).status) exit(9);
}
static void* work(void* unused) {
  if (store == NULL) open_store();
  usleep(2500000);
  if (holdfast_put(store, "key", 3, "new", 3).status == HOLDFAST_OK) puts("done");
  return NULL;
}
int main(int count, char** words) {
  pthread_t worker;
  if (words[1][0] == 'm') open_store();
  pthread_create(&worker, NULL, work, NULL);
  if (!JOINS) pthread_exit(NULL);
  return pthread_join(worker, NULL);
}
"""


def scenario(job):
    program = build(job.root, "model.c", PROGRAM, f"-DJOINS={int(CONTROL)}")
    job.launch(3)
    models, faults = {}, []
    for opener in "main", "worker":
        alone = {"rank": 0, "size": 1, "dir": f"{job.root}/{opener}"}
        for role, settings in ("guest", {}), ("rank", alone):
            env = job.quiet_env(retry_for=60, **settings)
            job.all.append(subprocess.Popen([program, opener], env=env, stdout=subprocess.PIPE))
            models[role, opener] = job.all[-1]
    for name, model in models.items():
        try:
            got = model.wait(1 if faults else 30), model.stdout.read()
        except subprocess.TimeoutExpired:
            got = "still there"
        if got != (0, b"done\n"):
            faults.append((name, got))
    return faults and f"the process did not end with its last thread: {faults}"


run(scenario)
