# The gate for SIGTERM stops a rank whose program is in a call

Rank: 1. Status: fixed. Tests: `cases.snapshots.gate_stops_ranks_that_wait_in_a_call`.

**Found by** a model testing the fix of [bug 3842](3842-untraced-rank-ends-before-emergency-save.md), which caused it. No release has it.

**How it showed.** Slurm signalled untraced ranks that had a handler and were in `wait`. The job had no emergency save.

**Cause.** A thread that the signal had woken waited in the gate until the save had ended. But that thread was driving the rank ([bug 3326](3326-slow-signal-handler-stops-rank.md)), which the save needs.

**Fix.** A thread that is in a call goes on, and the signal is sent again after the hold.
