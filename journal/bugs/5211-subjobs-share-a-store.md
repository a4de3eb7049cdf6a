# Subjobs of a PBS array with one `--job` resumed each other's store

Rank: 1. Status: fixed. Tests: `cases.hosts.subjobs_of_pbs_array_share_a_store`.

**Found by** a model reading the launcher for other forms of [5210](5210-pbs-array-lacks-its-index.md).

**How it showed.** Subjob 2 started from the snapshot of subjob 1, and exited with 0.

**Cause.** A later launch with the same name counts as a requeue, and all subjobs run one script.

**Fix.** The index is part of the job's token, so another subjob is refused, and told to put the index into the name. The cost: an array can no longer serve as a chain of runs of one job, unless the script unsets the variable.
