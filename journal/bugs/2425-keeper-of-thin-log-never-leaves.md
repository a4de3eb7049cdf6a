# After one crash in a job without room, a rank that has only a range's log can never leave

Rank: 2. Status: fixed. Tests: `cases.leaving.keeper_of_thin_log_never_leaves`.

**Found by** a model testing the fixes for copies, blocks and second tries.

**How it showed.** A holder on another machine is killed, one key is erased, and the range's log-only member calls `leave`. Another takes its place on the list, but it had not left after 20 s, in 2 of 2 runs. It left in both controls, which erase nothing, and at 1a94ae0c.

**Cause.** Read; the effect is shown. Its successor is sent the log only from `committed + 1` (`Repair::step_to_thin`). So the leaver stays a reserve for its own stretch, and `View::has_handed_over` is false until there is room or the user recovers the job. Bug 2421 has the same root.

**Fix.** While a list is thin, its members note the keys that are written. When a rank that keeps only the log leaves, the primary sends those keys to each member whose log begins later. The leaver's part is then on the whole list, and it may go. Simply dropping it would leave a gap, and two more crashes could then lose a range that a paused holder still has.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** Each member keeps the keys that are erased while the list is thin.
