# Under `holdfast launch`, a network cut of 40 s loses every coded block for good, though nothing crashed

Rank: 1. Status: fixed. Tests: `cases.launching.launch_kills_cut_off_keepers_of_blocks`, `membership.SafetyOfCodedJob`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** Five of twelve nodes lose the network, so 8+4 blocks are out of reach, while every range still has a holder that is up. After 30 s `launch` gives their ranks to spares, and has the five nodes kill the old ranks, which hold the only missing fragments. The spares' `open` would have waited for them. When the network is back, those ranks are dead, and no block can ever be read again.
Promises: docs/guarantees.md ("If the ranks were only paused or cut off, everything returns when they do"), the manual, and docs/slurm.md: "If it returns, its old ranks are killed, unless their copies are needed".

**Cause** (read; the control shows that the eviction does it): Dispatcher::review_slot in tools/batch/dispatch.cpp evicts a silent node if `has_all_data`. add_health in tools/batch/supervisor.cpp takes that from the ranges' holders alone, and never asks about fragments. Control: the same cut with no spares. All blocks return.

**Fix.** The supervisor surveys the store, and ends a silent node's ranks only if `Safety::can_lose` says that no range and no block needs a rank that is down. A missing count, or one from before the last suspension, is a no. See [judging-data](../judging-data.md).

**Test.** The case fails at 1a94ae0c, and passes with the fix.

**Cost.** One survey a round while a rank is silent and a spare is left. In doubt the old ranks are not killed, so they keep their places if they return before their successors have joined.
