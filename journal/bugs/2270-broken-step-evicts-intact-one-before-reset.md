# Between a loss and its reset, a step that has lost a part pushes out an intact one

Rank: 1. Status: fixed. Tests: `cases.checkpoints.broken_step_evicts_intact_one_before_reset`.

**Found by** a model reading the recipes, and shown by the one that fixed it.

**How it showed.** 200 models had a whole step and half of the next when three of eight ranks were killed. 140 could still read their step. After each had put its last part, 10 had no step left. With the fix, none.

**Cause.** `make_whole` checked the parts only if a reset had been counted since the save began. But data is lost when its holders die, long before the operator resets it.

**Fix.** It also checks them if the view has changed since the save began, and ranks are down or replaced in more than half as many domains as a write has copies in. If a part cannot be read, the put is `Unknown`, and the step stays unfinished.
An unfinished save keeps its first epoch in `bytes`, which was 0, so the record keeps its format.
Asking the view for lost ranges would have missed coded blocks, and holders that are only silent.

**Cost.** The last writer of such a step reads all of it.
