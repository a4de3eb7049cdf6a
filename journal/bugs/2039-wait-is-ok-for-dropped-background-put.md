# `wait()` is OK for a background put that stored nothing, if its handle has resumed since

Rank: 3. Status: fixed. Tests: `cases.checkpoints.wait_is_ok_for_dropped_background_put`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: checkpoints.h, docs/checkpoints.md ("A failure is raised by `wait()`, the next put or `close`") and checkpoints.h ("OK once the handle's background puts have stored their parts"). The header says that a resume does not wait, but not that it cancels the report.
Two puts are tried. One is still under way when the handle resumes, and is dropped by that. The other has long ended `Full`. With --control the handle waits before it resumes. Needs NumPy.

**Cause,** at 1a94ae0c, confirmed by the fix: `PutQueue::take_failure` (src/recipes/checkpoint_queue.cpp) forgets the failure of any life that the handle has left, whatever the failure was, and `holdfast_checkpoints_wait` then gives OK.

**Fix.** A resume forgets nothing. One case is excused: a put that was refused only because its life was over, once the handle has put again. That model has carried on from the saved step, and a `Conflict` would send it into another resume. See [One verdict](../one-verdict-for-every-end.md).

**Test.** The case exits with 1 at 1a94ae0c. With the fix it exits with 0, with and without `--control`.

**Cost.** A `wait` or `close` straight after a resume can fail.
