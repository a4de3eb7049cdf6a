# A named snapshot is taken to be newer than its job's later last snapshot, which stops the chain

Rank: 3. Status: fixed. Tests: `cases.series.named_snapshot_outranks_later_last_one`.

**Found by** a model testing the operator's tools, at a9ccf916.

**How it showed.** After an interrupted `holdfast snapshot`, one under a name and a good close, the next `open` was refused, in 4 of 4 runs and 0 of 4 controls. A random chain met the same refusal once, after a named save beside the last one. The promise: each run carries on from the last.

**Cause** (read, not proved by a fix). `number_to_record` counts partial directories, whose numbers are drawn again once they are pruned. `may_be_newer` compares only numbers, even if the chosen snapshot is the job's last.

**Fix.** A job never draws a number below that of a named snapshot of its own. The case fails before and passes after.

**Cost.** Each save reads the named snapshots' origins.
