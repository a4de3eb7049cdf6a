"""A program that ends with quick_exit(0) loses its background put, prints nothing and exits with 0.

The rank hands its copies over as at any exit, but the last step of its checkpoints is never whole.

Promise: checkpoints.h; docs/checkpoints.md, "`leave` and an exit with 0 wait for them too, and a
failure makes the exit code 1"; the manual, by which quick_exit leaves.
The control calls exit(0). A put that is lost with a message or another exit code is no fault.
Needs: gcc.
"""

import subprocess

from compiled import build
from job import CONTROL, run

PROGRAM = r"""
#include <holdfast/ensemble.h>
#include <stdlib.h>

int main(void) {
  holdfast_store* store;
  holdfast_checkpoints* saved;
  holdfast_array state = {.type = "f8", .dimensions = 1, .shape = {4 << 20}};
  state.data = calloc(state.shape[0], 8);
  if (holdfast_attach(NULL, &store).status ||
      holdfast_checkpoints_open(store, "model", 5, 1, 2, &saved).status ||
      holdfast_checkpoints_start_put(saved, 7, 0, &state).status) {
    return 9;
  }
  END(0);
}
"""


def scenario(job):
    program = build(job.root, "model.c", PROGRAM, "-DEND=" + ("exit" if CONTROL else "quick_exit"))
    ranks = job.ranks(5)
    done = subprocess.run(
        [program], env=job.quiet_env(), capture_output=True, text=True, timeout=90
    )
    assert done.returncode != 9, done.stderr
    step = ranks[0]("time.sleep(1); store.checkpoints('model', parts=1, keep=0).latest()")
    print(f"exit code {done.returncode}, message {done.stderr!r}, latest step {step}")
    is_silent = done.returncode == 0 and not done.stderr
    return is_silent and step != 7 and "the program exited with 0, and its step is not saved"


run(scenario)
