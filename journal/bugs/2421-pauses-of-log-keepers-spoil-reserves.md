# One crash loses a range, after short pauses of the ranks that keep only its log

Rank: 1. Status: fixed. Tests: `cases.recovery.pauses_of_log_keepers_spoil_reserves`.

**Found by** a model testing the fixes for copies, blocks and second tries.

**How it showed.** Two of three holders are paused in a job without room. The two ranks that keep the log pause for a moment 35 times, with an erase in between. The third holder dies, and the two wake. A value that nobody touched is `Lost`. It showed in 3 of 3 runs, and in neither of 2 controls.

**Cause.** Each log-only member that is replaced becomes one more reserve, for its own stretch of the log. `View::prune_reserves` cut them to 64, dropping the newest, which left a gap. The paused holders were then pruned at the crash.

**Fix.** The limit is gone: a reserve is dropped only once it is of no use. The case then passed in both of 2 runs. Sending each new log-only member the log from `thin_after` would keep the chain short, and was not tried.

**Cost.** A view grows by one reserve for each member that is replaced, until the range's fill ends.
