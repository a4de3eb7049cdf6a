# A member that was replaced in one stage writes into the next stage's store

Rank: 1. Status: fixed. Tests: `cases.launching.old_member_writes_into_next_stage`.

**Found by** a model testing the operator's tools, at a9ccf916.

**How it showed.** A node was cut off for 70 s while its member computed. The old member later attached, and overwrote the next stage's state. The job exited with 0, in 4 of 4 runs and 0 of 3 controls. The promise: if a replaced member's old processes return, their calls end with `Closed`.

**Cause,** at a9ccf916, confirmed by the fix. The old member is still never killed, as `cancel_steps_named` tries once. Only the view of the store that replaced it shuts it out, and `HOLDFAST_LAUNCH_LIFE` fits any later store in that directory.

**Fix.** That of [bug 2540](2540-old-member-writes-into-resumed-store.md): a member attaches only to the store that it was started for. No kill is needed for that.

**Test.** The case failed in one more run before the fix, and passes with it, as does its control.

**Cost.** None. The old processes still use their node until they next attach or call.
