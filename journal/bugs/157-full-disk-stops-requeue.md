# A requeued job could not start while its snapshots' disk was full

Rank: 2. Status: fixed. Tests: `cases.series.full_disk_stops_requeue`.

**Found by** a model that tried to break the first snapshot fixes.

**How it showed.** The run failed in `open`, beside a whole snapshot.

**Cause.** The fix for bug 64: a run that could not write its claim gave up.

**Fix.** It goes on without one. Its first snapshot then stops the earlier run.

**Cost.** None is known.
