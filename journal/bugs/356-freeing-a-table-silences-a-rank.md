# A rank that dropped a large range was suspended for silence

Rank: 3. Status: fixed. Tests: `storage.Table.IsFreedAFewThousandRowsAtATime`.

It was a lead, and a model testing the core showed it in 3 of 3 runs: kill a rank, overwrite a million values of 2,100 bytes, and restart it. The stand-ins then freed 420 MB each, and were suspended.

**Cause.** A table was freed in one step of the rank's loop. After overwrites its values lie scattered, which makes that slow.

**Fix.** Each step frees about 2,048 rows. The script then passed in its one run. It needs 8 GB and calm cores, so it is not among the cases.

**Cost.** The rest of the table is outside the budget while it is being freed. Only 180 of the 420 MB went back to the system at once. The gaps close as the rank takes writes, and new values use them.
