"""A background put has failed, and an exit handler is the first to be told. Nothing is printed, and the
process exits with 0, if that is `close` in a handler of quick_exit, or the checkpoints' wait in any.

Promise: holdfast.h, "an exit with 0 becomes one with 1. So does one that an exit handler is told".
With --control the handler is one of `exit` that closes, and the code is 1.
Needs: gcc.
"""

import compiled
from saving import CONTROL, HOLDFAST, main

MODEL = r"""
#include <holdfast/ensemble.h>
#include <stdlib.h>
static holdfast_store* store;
static holdfast_checkpoints *saved, *other;
static void closes(void) { (void)holdfast_close(store, 60); }
static void waits(void) { (void)holdfast_checkpoints_wait(saved, 60); }
int main(int count, char** words) {
  static double depth[100];
  holdfast_array state = {.data = depth, .type = "f8", .dimensions = 1, .shape = {100}};
  if (holdfast_attach(NULL, &store).status ||
      holdfast_checkpoints_open(store, "model", 5, 1, 2, &saved).status ||
      holdfast_checkpoints_open(store, "model", 5, 1, 2, &other).status) return 9;
  holdfast_checkpoints_resume_alone(saved);
  holdfast_checkpoints_resume_alone(other);
  if (holdfast_checkpoints_start_put(saved, 7, 0, &state).status) return 9;
  void (*handler)(void) = words[2][0] == 'c' ? closes : waits;
  if (words[1][0] == 'q') at_quick_exit(handler), quick_exit(0);
  atexit(handler);
}
"""
WAYS = ["exit close"] if CONTROL else ["quick_exit close", "quick_exit wait", "exit wait"]


def scenario(place):
    place.ranks(3, [HOLDFAST, "serve"])
    program = compiled.build(place.root, "model.c", MODEL, "-w")
    codes = {way: place.start([program, *way.split()], retry_for=60).wait(100) for way in WAYS}
    print(codes)
    assert set(codes.values()) <= {0, 1}
    return 0 in codes.values() and "step 7 was not saved, and the model exited with 0"


main(scenario)
