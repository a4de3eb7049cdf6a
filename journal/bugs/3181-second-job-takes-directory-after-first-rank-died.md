# Once a node's first rank has died, a second job on that node takes a healthy job's emptied directory

Rank: 1. Status: fixed. Tests: `cases.startup.second_job_takes_directory_after_first_rank_died`.

**Found by** a model testing the fixes of series, starts and restarts.

**How it showed.** Rank 0 of six on one node was killed, and the job became safe again. Its directory was emptied, and a second job opened there at once. `get` then gave "not found" for an acknowledged key, in 5 of 5 runs and 0 of 4 controls, and at 1a94ae0c too. The promise: `open` fails if a rank of the last job lives on rank 0's host.

**Cause** (read, not proved by a fix). `RecordKeeper::review` takes the job's local name only at its first view, and only on the node's first rank. Nobody takes it over when that process ends, so neither the wait for the record nor `refuse_unrecorded_job` (bug 42) applies.

**Fix.** A node's first rank that is up takes the name at each view, if nobody has it.

**Test.** The case passes now, also with `--control`.

**Cost.** None is known.
