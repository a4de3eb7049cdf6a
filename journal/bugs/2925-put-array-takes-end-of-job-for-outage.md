# A guest's put of a large array ends Unavailable at once when the job closes

Rank: 3. Status: fixed. Tests: `cases.arrays.put_array_takes_end_of_job_for_outage`.

**Found by** a model testing the clients and connectors.

**How it showed.** Three guests with a `retry_for` of 600 s put arrays of 24 MB while the job closed. One or two got `Unavailable` at once, with the advice to try again or set `retry_for`
(2 of 4 runs; 0 of 2 if the job closed first). It also shows at 1a94ae0c. The manual says that calls end `Closed` once the job has finished, and `Unavailable` only when the time is up.

**Cause** (read). `Guest::end_all_calls` ends a chunk's put `Unknown`. `ChunkedPut::upload` knows that nothing was committed, and restates that as `Unavailable`, whatever ended it.

**Fix.** A guest marks a write that is `Unknown` because the job has ended, and an upload that has committed nothing restates that as `Closed`.

The cause as read was only a part: with that alone, the case still showed in 3 of 3 runs. The gateway itself answers `Unknown` as it stops, before it announces the end. It now sends the notice before such an answer.

**Test.** The case showed the fault in 2 of 2 runs before the fix, and in 0 of 12 after it.
