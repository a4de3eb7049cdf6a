# A guest's `close` outlasted its timeout

Rank: 3. Status: fixed. Tests: `cases.guests.guest_close_outlasts_its_timeout`.

**Found** by a model testing the clients. In a paused job, `close(0.1)` of a guest that had used checkpoints without `resume` took 1.9 s. e3f1ec6 does not have it.

**Cause.** Such a guest notes in each checkpoint's record that it has ended well. Those calls came before the timeout began.

**Fix.** They count against the timeout. Once it has passed, a call that has no answer within 0.1 s is given up, so a healthy job gets the note even from `close(0)`.

**Test.** The case fails before the fix.

**Cost.** A guest whose note is given up is taken for dead, as it was when the note failed. That is safe, and can cost its model a step.
