# A program that ends with quick_exit(0) loses its background put, prints nothing and exits with 0

Rank: 1. Status: fixed. Tests: `cases.checkpoints.quick_exit_drops_background_put`, `cases.checkpoints.some_way_out_hides_a_failure`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** The rank hands its copies over as at any exit, but the last step of its checkpoints is never whole.
Promise: checkpoints.h; docs/checkpoints.md, "`leave` and an exit with 0 wait for them too, and a failure makes the exit code 1"; the manual, by which quick_exit leaves.

**Cause,** at 1a94ae0c, confirmed by the fix: src/api/process_exit.cpp. finish_puts_at_exit registers only with on_exit, and hand_over_quickly takes every quick_exit for an error, which waits for no put. A guest has no quick_exit handler at all. The control calls exit(0). A put that is lost with a message or another exit code is no fault.

**Fix.** `quick_exit` awaits the puts of ranks and guests, and gives the verdict. See [One verdict](../one-verdict-for-every-end.md).

**Test.** The case exits with 1 at 1a94ae0c. With the fix it exits with 0, with and without `--control`.

**Cost.** At first `quick_exit(3)` waited too, and became 1: bug 2409.
