# A saver that wakes from a pause removes its successor's save

Rank: 3. Status: fixed. Tests: `cases.series.woken_saver_discards_successors_save`, `snapshot.Series.ASaverWithAnOldViewSparesTheSaveThatItFinds`.

**Found by** the scenario `shared_series` of the promises, while a model fixed other bugs of snapshots.

**How it showed.** Rank 0 was paused, and rank 3 took over the periodic saves. Rank 0 woke, rank 3's save failed, and `status` exited with 3 until the next. The case showed it in 3 of 3 runs of release 0.7.0.

**Cause.** A job has one saver, so a saver removes another's partial snapshot at once, to make room. One that has just woken still has the view in which it is the saver.

**Fix.** Before it removes one, it asks every primary. All must answer, none may know a later view, and it must still have the role.

**Cost.** A round trip, if there is such a partial snapshot. If some range does not answer, a dead saver's stays until the save has ended or is tried again.
