# A drain of the last working rank that took over 30 s still ended the job as a success

Rank: 1. Status: fixed. Tests: `cases.leaving.slow_drain_of_last_rank_is_success`.

**Found by** a model that tried to break the fixes of this part.

**How it showed.** As [bug 32](032-drained-last-rank-is-success.md), with a hand-over that outlasted the job's wait.

**Cause.** `launch` restarted a drained rank only once the whole drain was done.

**Fix.** It came with the launcher's own work on drains, in "Keep the store open for a rank that a spare will run, and finish a drain's
move". The finder saw the case fail before that change, and it passes after it.
