# After one kill in mid-save, every later save failed in the room that the runbook asks for

Rank: 2. Status: fixed. Tests: `cases.snapshots.dead_partial_blocks_all_saves`, `cases.snapshots.leftover_partial_stops_all_saves`, `snapshot.Series.WhatADeadSaverLeftGoesBeforeTheNextSaveNeedsTheRoom`.

**Found by** a model testing snapshots, and a model testing the operator's tools.

**How it showed.** With room for 3.2 times the data, no save succeeded after rank 0 was killed in one.

**Cause.** Leftovers were removed only after two later saves had succeeded.

**Fix.** The series is pruned before each save too. A partial directory goes at once if it is of the job's own earlier saver or an ancestor's, and otherwise once it has been untouched for 30 s; a live saver touches it every second.
A wrong guess there fails one save, and harms nothing else.

**Cost.** None is known.
