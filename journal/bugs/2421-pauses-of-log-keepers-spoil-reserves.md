# One crash loses a range, after short pauses of the ranks that keep only its log

Rank: 1. Status: open. Tests: `cases.recovery.pauses_of_log_keepers_spoil_reserves`.

**Found by** a model testing the fixes for copies, blocks and second tries.

**How it showed.** Two of three holders are paused in a job without room. The two ranks that keep the log pause for a moment 35 times, with an erase in between. The third holder dies, and the two wake. A value that nobody touched is `Lost`. It showed in 3 of 3 runs, and in neither of 2 controls.

**Cause.** Read; the effect is shown. Each log-only member that is replaced becomes one more reserve, for its own stretch of the log. `View::prune_reserves` cuts them to `kMostReserves` (64), dropping the newest, which leaves a gap. The paused holders are then pruned at the crash. A log-only member is sent the log only from `committed + 1`, not from `thin_after`, so the chain only grows.
