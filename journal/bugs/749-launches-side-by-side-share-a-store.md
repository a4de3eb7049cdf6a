# Two launches that a script started side by side made one store out of ranks of both programs

Rank: 3. Status: fixed. Tests: `cases.launching.launches_side_by_side_share_a_store`.

**Found by** a model testing the operator's tools.

**Cause.** `launch` saw only a store that had started. Both had one directory and one batch job, so each rank's number went to whichever process came first.

**Fix.** `launch` holds a name on the batch node, made of the job's run, until it ends. One that finds it held by the same user is refused.

**Cost.** The first fix allowed launches side by side if each had a directory, which was [bug 833](833-launch-ends-job-under-another.md).
