# A second job with the same `HOLDFAST_DIR` redirected the first one's saves, wrote in its store and stopped it

Rank: 1. Status: fixed. Tests: `cases.launching.second_job_hijacks_directory`, `batch.Dispatch.MembersFailIfTheirStoreNeverStarts`.

**Found by** a model testing the operator's tools.

**How it showed.** The second job inherited the variable from the operator's shell. Its ranks were refused, but its script and members were not.

**Cause.** `launch` cleared and wrote notes before it looked, and its supervisor took any store on record for its own.

**Fix.** `launch` refuses a directory in which a store answers, before it writes there. For a store that is silent just then, there is nothing left to harm: the series is in the view, notes name their launch and are never cleared,
the supervisor heeds only a store of its own batch job, and members start only once that is on record.

**Cost.** Members start a round or two later.
