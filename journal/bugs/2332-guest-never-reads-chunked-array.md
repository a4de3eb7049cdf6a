# A guest on a slow link never reads an array that has chunks

Rank: 2. Status: fixed. Tests: `cases.arrays.guest_on_slow_link_never_reads_array`.

**Found by** a model testing the clients and connectors.

**How it showed.** A guest with no `retry_for` had a link of 25 Mbit/s, which carries 16 MB in 5 s. Its `get_array` of 16 MB ended `Unavailable` at every repeat for 30 s
(3 of 3 runs; 0 of 2 for two arrays of 8 MB). A rank read it in 10 s. A strided slice failed in the same way, and so did `get_fields` of three fields of 8 MB.

**Cause.** Read, not proved. `ChunkReader::read` has four chunks under way, and goes on only if the first failure is a `late_answer`. A guest gives that only for a value which
it was already pulling. The gets that wait in its line end as plain `Unavailable`, so the read fails, and its repeat begins with the first chunk.

**Fix.** That of bug 2330, and `run_all` reports a late answer before a plain `Unavailable`.

**Test.** The case passes.

**Cost.** None without a failure.
