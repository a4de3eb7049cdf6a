# After `drain --timeout` ran out, the drained rank ended `Closed` and was never restarted

Rank: 2. Status: fixed. Tests: `cases.leaving.interrupted_drain_ends_rank_for_good`.

**Found by** a model that tried to break the fixes of this part. Until the fix of [bug 52](052-drained-rank-is-never-closed.md) that rank
worked on.

**How it showed.** The job failed, with its spare unused.

**Cause.** `launch` waited for a note that only a `drain` which had finished would write.

**Fix.** The same change as for [bug 172](172-slow-drain-of-last-rank.md). The finder saw the case fail before that change, and it passes
after it.
