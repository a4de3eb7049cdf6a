"""`quick_exit(3)` exits with 1 if a background put has failed.

Promise: holdfast.h, by which only "an exit with 0 becomes one with 1". Release 0.6.0 exits with 3.
The control calls exit(3).
Needs: gcc.
"""

import compiled
from saving import CONTROL, HOLDFAST, main

MODEL = r"""
#include <holdfast/ensemble.h>
#include <stdlib.h>
int main(void) {
  holdfast_store* store;
  holdfast_checkpoints *saved, *other;
  static double depth[100];
  holdfast_array state = {.data = depth, .type = "f8", .dimensions = 1, .shape = {100}};
  if (holdfast_attach(NULL, &store).status ||
      holdfast_checkpoints_open(store, "model", 5, 1, 2, &saved).status ||
      holdfast_checkpoints_open(store, "model", 5, 1, 2, &other).status) return 9;
  holdfast_checkpoints_resume_alone(saved);
  holdfast_checkpoints_resume_alone(other);
  if (holdfast_checkpoints_start_put(saved, 7, 0, &state).status) return 9;
  END(3);
}
"""


def scenario(place):
    place.ranks(3, [HOLDFAST, "serve"])
    end = "-DEND=exit" if CONTROL else "-DEND=quick_exit"
    program = compiled.build(place.root, "model.c", MODEL, "-w", end)
    code = place.start([program], retry_for=60).wait(100)
    assert code in (1, 3), code
    return code == 1 and "the program's status of 3 became 1"


main(scenario)
