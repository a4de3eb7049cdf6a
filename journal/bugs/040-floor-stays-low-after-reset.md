# After `--reset-lost`, a job that was safe again acknowledged writes on two nodes

Rank: 1. Status: fixed. Tests: `cases.recovery.floor_stays_low_after_reset`, `membership.View.TheFloorRisesOverLostRanges`.

**Found by** a model following up leads.

**How it showed.** Eight of nine nodes died and were restarted, and the lost ranges were reset. `status` said safe, but two crashes then
lost an acknowledged put.

**Cause.** The floor follows the weakest list back up. That counted lost lists, by where their ranks ran now, and was tried only in views
with a promotion.

**Fix.** Every view raises the floor if it can, and lost lists do not count. `status` says safe only when every list is full and up, so the
floor is then whole. The case failed before and passes now.
