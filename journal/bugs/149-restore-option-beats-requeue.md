# After a requeue, `open`'s `restore` option took the job back to its first snapshot

Rank: 1. Status: fixed. Tests: `cases.series.restore_option_beats_requeue`.

**Found by** a model testing the operator's tools.

**How it showed.** `launch` said that it resumed, and the job was back at step 0.

**Cause.** An option beats a variable.

**Fix.** `launch` names the snapshot in a variable of its own too, which beats the option for the store in its directory.

**Cost.** None is known.

**What a later tester found in the fix.** It overrode every `open` of the run, also a later one that named a newer snapshot (`cases.series.requeue_overrides_second_open`).
Rank 0 now applies it only if the run has launched no store yet.
