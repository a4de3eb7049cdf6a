# A snapshot that was begun before a reset of blocks forgets the reset, so lost Zarr chunks read as fill values

Rank: 1. Status: fixed. Tests: `cases.snapshots.save_that_spans_reset_forgets_it`.

**Found by** a model testing the operator's tools.

**How it showed.** A disk held `holdfast snapshot` up for a second, before its instant. Meanwhile seven of sixteen nodes died, and `recover --reset-lost` erased the lost blocks. The snapshot succeeded. The job raised `Lost` for the array, but `open_snapshot` and a restored job gave 0 where 7 had been written, in 3 of 3 runs and 0 of 2 controls. The promise: after a reset, an absent chunk of an older array raises `Lost`. 1a94ae0c gives fill values after any reset. Ledgers and checkpoints use the same sign, so bug 2010 should return with it (not run).

**Cause** (read, not proved by a fix). `with_resets` in `snapshot/collector.cpp` judges by the view that `take_snapshot` fetched before the cut. Between the two come the labels' syncs, up to 60 s of waiting for a range, and the cut's own retries. `note_last_reset` fetches a new view, but only if the old one has raised the generation already.

**Fix.** `note_last_reset` always fetches a view once the files are whole, and raises the manifest's generation by that. `with_resets` is gone.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** One more call for each snapshot.
