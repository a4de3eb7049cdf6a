# After a `recover` that lost nothing, saved Zarr arrays with a chunk of fill values cannot be read

Rank: 2. Status: fixed. Tests: `cases.zarr.recover_makes_saved_array_unreadable`.

**Found by** a model testing the clients and connectors.

**How it showed.** Two of three nodes crashed, and `recover --dead-ranks 1,2` brought every key back, with neither `--reset-lost` nor `--accept-old-values`. The job read the array `[1, 2, 0, 0, 5, 6]` well.
Its snapshot, and the job restored from that, raised `Lost` for it (3 of 3 runs; 0 of 2 with no crash). Zarr stores no chunk of fill values, such as one of zeros or of masked land. 0.6.0 had no such check.

**Cause.** `View::begin_era` raises each generation by 1,024, which is also `kLeastGenerationOfReset`. The manifest has that generation, and a restored job's ranges are born above it.
So `holdfast_was_reset_since` and `Crew::losses` take a recovery of the council for a reset, in all later snapshots and jobs.

**Fix.** That of [bug 2231](2231-chunk-lost-to-reset-reads-as-fill-value.md): a snapshot says what its last reset was, or that it had none. The case passes, also with `--control`.
