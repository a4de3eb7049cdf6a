# Thin ranks timed out in a restore that was advancing

Rank: 2. Status: fixed. Tests: `cases.thin.thin_ranks_time_out_in_advancing_restore`.

**Found by** a model testing thin ranks.

**How it showed.** A restore took twice `HOLDFAST_TIMEOUT`. The storers opened, and every thin rank failed.

**Cause.** A thin rank had one deadline from its start, and nobody is admitted during a restore.

**Fix.** Each answer that says that the job is restoring renews the deadline. The storers end a restore that stalls. A restarted storer that must wait for the restore's end had the same fault, and renews its deadline too.

**Test.** The case passes with the fix. It still failed after the first try, which read the answer's state of saving: that was empty in a job that does not save itself. The restarted storer has no test of its own.
