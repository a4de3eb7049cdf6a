# A large `put_array` that spans a reset ends OK, and replaces a sound array with a lost one

Rank: 1. Status: fixed. Tests: `cases.arrays.put_across_reset_commits_lost_chunks`.

**Found by** a model testing the clients and connectors.

**How it showed.** A guest was paused in a put of 200 MiB while four of eight ranks were lost and reset. The key's old array survived, and was read after the reset. The woken put then ended OK, and every get was `Lost`
(4 of 5 runs; 0 of 2 with a put that began after the reset). If a chunk was in flight to a lost range, the put ended `Unavailable` and the old array stayed, as in two runs with no pause.

**Cause.** `ChunkedPut::store_chunks` checks only the chunks of earlier calls. The commit does not ask whether `Crew::losses` has changed since this call stored its own, as a checkpoint's `make_whole` does.

**Fix.** If a reset has come since the put began, or enough ranks are down to have had all copies of a write, it asks for each chunk's version before it commits, and stores those again that are gone.

**Test.** The case passes, also with `--control`.

**Cost.** One small call for each chunk, only then.
