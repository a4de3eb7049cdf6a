# If its ranks end by `leave`, or by an exit with the store open, a job whose last snapshot fails exits with 0

Rank: 1. Status: fixed. Tests: `cases.snapshots.leavers_hide_failed_last_save`, `cases.checkpoints.some_way_out_hides_a_failure`, `cases.snapshots.command_succeeds_for_unsaved_job`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Both are documented ways to end a rank. The last ranks serve on until the job closes, try for 20 s to save it, log the failure, and exit with 0. So `holdfast run ... && next` goes on, as would a Slurm job with afterok, and the next run has old data. The case ends a C program from main with the store open, and a Python program by store.leave().
Promise: docs/snapshots.md (a failed last snapshot is reported, and fails the ranks); holdfast.h says that a leaver "serves on, as in holdfast_close". The same was fixed for implicit closes (tests/cases/snapshots/implicit_close_hides_failed_last_save.py), and for `serve` when it leaves.

**Cause,** at 1a94ae0c, confirmed by the fix: only Session::close and cli/serve.cpp call check_last_snapshot. Session::leave in src/api/session.cpp and hand_over_all in src/api/process_exit.cpp do not, and the launchers go by exit codes alone. Control: the same fault, but the programs call close. They fail.

**Fix.** Every end gives the same verdict (`Session::give_verdict`): `leave`, freeing, an exit, and a `close` in an exit handler. One that cannot return the failure prints it, and makes the exit code 1. A rank that left before the job's end cannot know, so `run` and `launch` also read the job's record. See [One verdict](../one-verdict-for-every-end.md).

**Test.** The case exits with 1 at 1a94ae0c. With the fix it exits with 0, with and without `--control`.

**Cost.** A rank that exits as the job ends waits for the record's write, as `close` does.
