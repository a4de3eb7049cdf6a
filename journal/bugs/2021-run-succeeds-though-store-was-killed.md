# `holdfast run` exits with 0 though every rank of the store was killed, and its data is lost

Rank: 1. Status: fixed. Tests: `cases.respawning.run_succeeds_though_store_was_killed`, `cases.snapshots.command_succeeds_for_unsaved_job`, `cases.launching.launch_succeeds_for_unsaved_job`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** One node is drained, as the runbook says. Its `holdfast serve` exits with 0, and `run` takes that for a rank that has finished. When all other ranks are killed later (say by the out-of-memory killer), `run` exits with 0. The job never closed and saved no last snapshot, so `run ... && next` goes on with old data.
Promise: docs/command.md, "Killed ranks count only if none finished": a drained rank has not finished (the manual: its calls end Closed, and `launch` restarts it). Also docs/snapshots.md, by which 0 means saved.

**Cause,** at 1a94ae0c, confirmed by the fix: ExitCode::note in cli/run.cpp sets any_finished_ for any exit with 0, and never asks whether the job closed. `launch` has Dispatcher::is_done for this. Control: no drain. `run` then exits with 137.

**Fix.** A killed rank is forgiven only if the record says that the store closed. With no kill, a job that saves itself must still have its last snapshot. `launch` demands that too. See [One verdict](../one-verdict-for-every-end.md).

**Test.** The case exits with 1 at 1a94ae0c. With the fix it exits with 0, with and without `--control`.

**Cost.** `run` fails if a rank was killed and the program has removed the record. A first form also failed programs that open no store, which `harness.Run.OutlivesAKilledRankButReportsAFailedOne` caught.
