"""exit(0) from a signal handler loses a background put in silence, if the thread was in a wait.

A model starts the put of its step, and waits for the next cycle's key or for the put itself. SIGTERM
comes, and its handler calls exit(0). The process ends at once with 0 and no message, and the step is
never whole. Had the signal come in sleep(), the exit would have waited. The case shows it for a guest
in holdfast_wait, and for a rank in holdfast_checkpoints_wait. Neither thread is at work on a rank,
which is the one exception in holdfast.h.

Promise: checkpoints.h, "So do ... an exit with 0; they print a failure to stderr, and the process
then exits with 1".
The other ranks are paused for a second, so that the put is surely under way. In the control the
signal comes in sleep(). A put that is lost with a message or another exit code is no fault.
Needs: gcc.
"""

import subprocess
import time

from compiled import build
from job import CONTROL, opened, run

PROGRAM = r"""
#include <holdfast/ensemble.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void end(int number) { exit(0); }

int main(int count, char** words) {
  holdfast_store* store;
  holdfast_checkpoints* saved;
  double depth[100] = {1};
  holdfast_array state = {.data = depth, .type = "f8", .dimensions = 1, .shape = {100}};
  if ((getenv("HOLDFAST_RANK") ? holdfast_open(NULL, &store) : holdfast_attach(NULL, &store)).status ||
      holdfast_checkpoints_open(store, words[1], strlen(words[1]), 1, 2, &saved).status ||
      holdfast_checkpoints_resume_alone(saved).status != HOLDFAST_NOT_FOUND) {
    return 9;
  }
  signal(SIGTERM, end);
  write(1, "r", 1);
  getchar();
  if (holdfast_checkpoints_start_put(saved, 7, 0, &state).status) return 9;
  write(1, "s", 1);
  if (strcmp(words[2], "key") == 0) holdfast_wait(store, "go", 2, 0, 100);
  if (strcmp(words[2], "put") == 0) holdfast_checkpoints_wait(saved, 100);
  if (strcmp(words[2], "sleep") == 0) sleep(100);
  return 9;
}
"""
SIZE = 6


def scenario(job):
    program = build(job.root, "model.c", PROGRAM, "-w")

    def start(name, wait, **settings):
        model = subprocess.Popen(
            [program, name, "sleep" if CONTROL else wait],
            env=job.quiet_env(**settings),
            bufsize=0,
            **dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE),
        )
        job.all.append(model)
        return model

    last = SIZE - 1
    models = {"rank": start("rank", "put", rank=last, size=SIZE, node=f"n{last}")}
    ranks = opened([job.spawn(rank, SIZE, log="off") for rank in range(last)])
    models = {"guest": start("guest", "key", node="n0"), **models}
    faults = []
    for name, model in models.items():
        assert model.stdout.read(1) == b"r"
        job.until_safe(SIZE)
        for rank in ranks:
            rank.pause()
        model.stdin.write(b"\n")
        assert model.stdout.read(1) == b"s"
        time.sleep(0.5)
        model.terminate()
        time.sleep(0.5)
        for rank in ranks:
            rank.resume()
        code, message = model.wait(90), model.stderr.read()
        assert code != 9, message
        reader = job.guest()
        step = reader("store.checkpoints(name, parts=1, keep=0).latest()", name=name)
        print(f"{name}: exit code {code}, message {message}, latest step {step}")
        if code == 0 and not message and step != 7:
            faults.append(f"the {name} exited with 0, and its step is not saved")
    return "; ".join(faults)


run(scenario)
