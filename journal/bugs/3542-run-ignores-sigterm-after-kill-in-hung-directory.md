# While the job's directory hangs, `run` passes no signal on once a rank has been killed

Rank: 2. Status: partly fixed. Tests: `cases.launching.run_ignores_sigterm_after_kill_in_hung_directory`.

**Found by** a model testing the fixes for Zarr, series and `run`.

**How it showed.** `run` had six servers, which saved to a healthy disk. `HOLDFAST_DIR` hung, and a rank was killed. 30 s after SIGTERM, `run` was still there, and there was no snapshot (2 of 2 runs; 0 of 2 without the kill; also at 1a94ae0c).
If another rank had been killed before the hang (`--second`), it showed in 2 of 2 runs, but not at 4c9eb8be or 1a94ae0c, where `run` ended with 143.

**Promise.** docs/command.md: Ctrl-C reaches every rank, and SIGTERM to all ranks closes the job.

**Cause** (read). The thread that takes signals also reads the directory. `StartWatch::review` does so after the first exit. Since the fix of bug 3344, `RankWatch::dispose_of` does so after every death by a signal.

**Fixed in part.** The look at the record after a kill is given 2 s, so the case passes with `--second`.

**Open** for the job's first exit, and under `--respawn`, whose looks at the directory are on the thread that takes signals. No fix of that was tried.

**Rank.** It was filed as 3, but `run` hangs and saves nothing.
