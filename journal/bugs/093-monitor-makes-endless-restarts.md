# A guest that only polled `latest` made the writers restart each other for ever

Rank: 2. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model testing the ensemble calls.

**How it showed.** After one respawn no step became whole again.

**Cause.** Each of the monitor's handles took a ticket, and many tickets meant a restart.

**Fix.** A process holds at most one ticket for a name, through any number of handles, and takes no new one from its third look without a put. `keep=0` takes
none. The case failed on the old code.

**Cost, limits and options.** A process that polls once and exits without closing its store still leaves a silent ticket: see [the
rule](../checkpoint-lives.md#what-no-rule-can-do).
