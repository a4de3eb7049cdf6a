# Periodic saves stopped in silence after a restart during the last save

Rank: 1. Status: fixed. Tests: `cases.snapshots.periodic_saves_stop_after_restart`.

**Found by** a model testing snapshots.

**How it showed.** The slowest worker was killed and restarted. The job ran on, and never saved again.

**Cause.** The saver's thread ended after its last save, while its rank was still the lowest.

**Fix.** The saver has no end state of its own. It does what the view asks, until the rank stops.

**Cost.** None is known.
