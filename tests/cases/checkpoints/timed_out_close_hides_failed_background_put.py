"""A background put fails, `close` times out on the other ranks, and nothing ever tells of the put.

A rank that finishes early closes with a timeout. It hears only "not every rank called close in time,
so this one is leaving", which is harmless, frees the store and exits with 0. Its last step, which
ended `Full` before the close, is not saved.

Promise: checkpoints.h, the error comes from the next put, the wait, "or else holdfast_close, as
FAILED", and "holdfast_free and an exit with 0 ... print a failure to stderr, and the process then
exits with 1".
The control frees the store with no close. Any word of the put, or another exit code, is no fault.
Needs: gcc.
"""

import subprocess

from compiled import build
from job import CONTROL, opened, run

PROGRAM = r"""
#include <holdfast/ensemble.h>
#include <stdlib.h>

int main(void) {
  holdfast_store* store;
  holdfast_checkpoints* saved;
  holdfast_array state = {.type = "f8", .dimensions = 1, .shape = {8 << 20}};
  state.data = calloc(state.shape[0], 8);
  if (holdfast_open(NULL, &store).status ||
      holdfast_checkpoints_open(store, "model", 5, 1, 2, &saved).status ||
      holdfast_checkpoints_start_put(saved, 7, 0, &state).status) {
    return 9;
  }
  if (CLOSES) {
    const holdfast_result closed = holdfast_close(store, 5);
    if (closed.status != HOLDFAST_TIMEOUT || strstr(closed.message, "background")) return 8;
  }
  holdfast_checkpoints_free(saved);
  holdfast_free(store);
  return 0;
}
"""
SIZE = 6


def scenario(job):
    program = build(job.root, "model.c", PROGRAM, f"-DCLOSES={int(not CONTROL)}")
    settings = {"log": "off", "memory": "32MiB"}
    last = SIZE - 1
    model = subprocess.Popen(
        [program],
        env=job.quiet_env(rank=last, size=SIZE, node=f"n{last}", **settings),
        stderr=subprocess.PIPE,
    )
    job.all.append(model)
    ranks = opened([job.spawn(rank, SIZE, **settings) for rank in range(last)])
    code, message = model.wait(90), model.stderr.read()
    assert code != 9, message
    step = ranks[0]("store.checkpoints('model', parts=1, keep=0).latest()")
    print(f"exit code {code}, message {message}, latest step {step}")
    assert step is None, "the put should not have fitted"
    return code == 0 and not message and "the put failed, and no call or exit code told of it"


run(scenario)
