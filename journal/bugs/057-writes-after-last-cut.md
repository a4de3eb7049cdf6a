# Writes of guests or of a restarted rank were acknowledged after the last cut, and lost

Rank: 1. Status: fixed. Tests: `cases.guests.guest_writes_during_last_save`, `cases.snapshots.restart_during_last_save`, `cases.snapshots.last_snapshot_misses_writes`, `membership.LastSnapshot.ARankThatJoinsMeanwhileCallsForAnother`.

**Found by** a model testing snapshots, and a model testing the operator's tools.

**How it showed.** Hundreds of a guest's acknowledged puts were missing from the snapshot of `serve --stop`, with exit code 0.

**Cause.** Nothing stopped writes during the last save, and nobody looked again after it.

**Fix.** The view is [sealed](../last-snapshot.md) before the cut: every generation rises, and primaries refuse writes. A rank that joins or returns lifts the seal, which voids the save's report.

**What was tried or considered.** Stopping guests at their gateways, the finder's idea, leaves a gateway with an old view, and writes under way. The gateway does hold them now, but only so that they end `Closed` and not `Unknown`.

**Cost.** Guests cannot write during the last save.
