# The job completed without the last worker, whose spare came too late

Rank: 1. Status: fixed. Tests: `cases.launching.lost_last_worker_is_success`, `batch.Dispatch.TheStoreIsKeptOpenForARankThatASpareWillRun`.

**Found by** a model testing the operator's tools.

**How it showed.** The last working node lost power. The store closed after 30 s, just as the spare's rank was starting, and the exit code was 0.

**Cause.** The store and the launcher each waited 30 s, and neither knew of the other.

**Fix.** The supervisor tells the store in each round which ranks it is going to restart (`Op::kAwait`), and the council then waits for those as for a suspended rank that has been heard from.
That ends when the restart has joined or exited, or no spare is left. If the store closes without such a rank all the same, the job fails.

**What was tried or considered.** A shorter `--lost-after` only moves the race, as a program may take minutes to reach `open`.

**Cost.** A job whose other ranks are done stays open until the spare's rank has run.
