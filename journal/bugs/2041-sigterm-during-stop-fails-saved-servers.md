# A SIGTERM while servers write their last snapshot makes all of them fail, though the snapshot is saved

Rank: 3. Status: fixed. Tests: `cases.snapshots.sigterm_during_stop_fails_saved_servers`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** `serve --stop` has told the servers to close, and the disk is slow. Then all get SIGTERM, as from Slurm or systemd. Either way of stopping alone ends with 0. Together, each server says that the call was interrupted and exits with 1, so a launcher reports a job as failed that has saved everything.
Promise: docs/command.md, "`serve --stop`, or SIGTERM to all ranks, closes the job, and fails if its last snapshot does".

**Cause,** at 1a94ae0c, confirmed by the fix: the two `return exit_code_of(store.close())` in the loop of serve() in cli/serve.cpp leave `gives_up` as it was for `open`, so any signal interrupts that close, and exit_code_of throws. Control: no SIGTERM.

**Fix.** `serve` has one `close` for both ways of stopping, and the first signal means the same before and during it. See [One verdict](../one-verdict-for-every-end.md).

**Test.** The case exits with 1 at 1a94ae0c. With the fix it exits with 0, with and without `--control`.

**Cost.** None known.
