# One wrong bit in the newest manifest rolls a chain back

Rank: 3. Status: fixed. Tests: `cases.snapshots.damaged_manifest_rolls_job_back`.

**Found by** a model testing the operator's tools, at a9ccf916.

**How it showed.** The next run logged that it passed the snapshot over, started from the one before, and exited with 0, in 3 of 3 runs. With the bit in a range's file its `open` failed, in 3 of 3. The promise: only a snapshot with a missing or short file is passed over, and other damage fails `open`.

**Cause** (read, not proved by a fix). `refuse` in src/snapshot/format.cpp throws `BrokenSnapshot` for any damage, and `newest_entry` passes over whatever `check_whole` throws that for.

**Fix.** Wrong bytes are told from a missing or short file, and fail the search. The case fails before and passes after.

**Cost.** Such a snapshot must be removed, or another one named.

**Later.** No broken snapshot is passed over any more: see [bug 3600](3600-resume-passes-over-broken-snapshot.md).
