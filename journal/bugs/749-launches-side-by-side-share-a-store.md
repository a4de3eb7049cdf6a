# Two launches that a script started side by side made one store out of ranks of both programs

Rank: 3. Status: fixed. Tests: `cases.operator.launches_side_by_side_share_a_store`.

**Found by** a model testing the operator's tools.

**Cause.** `launch` saw only a store that had started. Both had one directory and one batch job, so each rank's number went to whichever process came first.

**Fix.** `launch` holds a name on the batch node, made of the job's run and the directory, until it ends. One that finds it held by the same user is refused.

**Cost.** Launches side by side need a directory each even if their programs open no store there.
