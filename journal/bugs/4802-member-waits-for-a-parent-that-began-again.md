# A rank that was cut off while rank 0 began again never registered, and the start timed out

Rank: 2. Status: fixed. Tests: `cases.startup.two_cuts_that_end_in_open_fail_start`.

**Found by** that case, which hung in 7 of 40 runs. The fix of [bug 4162](4162-woken-rank-0-ousts-its-heirs-store.md) caused it, so it was in no release.

**Cause** (read, and it fits the hung processes). An heir that is cut off takes rank 0 for dead and replaces its meeting, so rank 0 begins again with a new one. A rank that is cut off just then misses its parent's hang-up.
It kept registering with the old meeting's secret, as a rank with a parent never looked at the meeting again.

**Fix.** A rank that rank 0 does not answer drops its parent if the meeting has been replaced. None of 60 runs hung.
