"""`get_file` of a field that is larger than `ulimit -f` kills the rank, and leaves a hidden file behind.

It takes a program in C, C++ or Fortran, as Python ignores the signal. All ranks of a model restore at
once, so all die, and the store with them. A snapshot and a board under the same limit kill nobody.

Promise: holdfast.h ("The library never aborts"), checkpoints.h, and holdfast.h (FAILED: "The system
refused something: a file").
With --control the limit is larger than the field.
Needs: gcc.
"""

import glob
import resource
import subprocess

import compiled
from job import CONTROL, run

LIMIT = (8 if CONTROL else 1) << 20
PROGRAM = r"""
#include <holdfast/checkpoints.h>
#include <stdio.h>

static char state[2 << 20];

int main(int count, char** words) {
  holdfast_store* store;
  holdfast_checkpoints* saved;
  holdfast_fields* fields;
  if (holdfast_open(NULL, &store).status ||
      holdfast_checkpoints_open(store, "model", 5, 1, 2, &saved).status ||
      holdfast_fields_create(&fields).status ||
      holdfast_fields_add_bytes(fields, "file", 4, state, sizeof state).status ||
      holdfast_checkpoints_put_fields(saved, 1, 0, fields).status) {
    return 2;
  }
  holdfast_result result = holdfast_checkpoints_get_file(saved, 1, 0, words[1], NULL, 0);
  printf("get_file: %s %s\n", holdfast_status_name(result.status), result.message);
  return holdfast_close(store, 30).status ? 2 : 0;
}
"""


def scenario(job):
    code = subprocess.run(
        [compiled.build(job.root, "model.c", PROGRAM), job.root + "/restart"],
        env=job.quiet_env(rank=0, size=1),
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (LIMIT, LIMIT)),
        stdout=subprocess.DEVNULL,
        timeout=60,
    ).returncode
    assert code <= 0
    print("the rank ended with", code, "and left", glob.glob(job.root + "/.holdfast-*"))
    return code < 0 and f"the rank was killed by signal {-code}"


run(scenario)
