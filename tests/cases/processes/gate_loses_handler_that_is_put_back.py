"""A program that swaps its SIGTERM handler around each short step is left with the wrong one.

The gate's look falls between the two calls. The control does not pass for a rank of `launch`.
"""

import compiled
from place import CONTROL, verdict

PROGRAM = r"""
#include <holdfast/holdfast.h>
#include <signal.h>
#include <time.h>
static volatile sig_atomic_t is_usual;
static void usual(int number) { is_usual = 1; }
static void brief(int number) { is_usual = 0; }
int main(void) {
  holdfast_store* store;
  signal(SIGTERM, usual);
  if (holdfast_open(NULL, &store).status != HOLDFAST_OK) return 2;
  for (const time_t end = time(NULL) + 6; time(NULL) < end;) {
    struct sigaction older;
    sigaction(SIGTERM, &(struct sigaction){.sa_handler = brief}, &older);
    sigaction(SIGTERM, &older, NULL);
  }
  raise(SIGTERM);
  return !is_usual;
}
"""
done = compiled.run_as_rank(PROGRAM, is_of_launch=not CONTROL)
assert done.returncode in (0, 1), done.stderr
verdict(done.returncode == 1 and "the handler that was put back is lost")
