# Without `resume`, ranks that go back with no `get` and put at the same moment can get `Conflict`

Rank: 2. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break the fix of [bug 687](687-failed-put-drops-saved-part.md). With simultaneous puts it showed in 34 of 45 rollbacks before that fix, and in none with e3f1ec6.

**Cause.** The first put counts as a poll. The second has read the record before the old part went, counts as a restart, and replaces the first.

**Not fixed.** The fix of [bug 694](694-overlapped-rollback-mixes-step.md) narrows the window again to one round trip. No more was tried. `resume` avoids it.

**Closed** by deleting inferred lives: with several parts, a put before `resume` is refused.
