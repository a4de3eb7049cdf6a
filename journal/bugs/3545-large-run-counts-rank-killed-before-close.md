# `run --respawn` of over 64 ranks exits with 137 if a rank is killed while the others wait in `close`

Rank: 3. Status: fixed. Tests: `cases.launching.large_run_counts_rank_killed_before_close`.

**Found by** a model testing the fixes for Zarr, series and `run`.

**How it showed.** One of 66 ranks was killed. The others closed the store before its restart could rejoin, and `run` exited with 137 (8 of 8 runs; 0 of 1 with 60 ranks; 0 of 9 without `--respawn`; 0 of 2 at 4c9eb8be; 0 of 1 at 1a94ae0c).

**Promise.** docs/command.md: killed ranks count unless others went on to close the store.

**Cause** (read). The fix of bug 3344. `run` itself kills the latecomer, and `dispose_of` takes that for a kill after the close, as `has_closed_with` holds for any rank once the record's sample is full. The verdict is then applied to the first exit.

**Fix.** The exit of a latecomer, which `run` itself has killed, never counts as one after the close.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** None.
