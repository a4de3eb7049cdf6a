# Thin ranks with no directory got `Closed` from a running job

Rank: 2. Status: fixed. Tests: `cases.thin.thin_rank_of_communicator_loses_live_job`.

**Found by** a model testing ranks that leave.

**How it showed.** With no fault, most ranks left. Six of twelve thin ranks took the job for ended.

**Cause.** One that opened from a communicator knew a fixed sample of storers, and never learned more.

**Fix.** A gateway's answer to a beat carries the current sample, once in each view. A gateway that is leaving sends it with each view, without waiting for a beat.

**Test.** The case passes with the fix.

**Left.** Plain guests get no such news. By reading, one whose host has only a frozen record, as in a job that met at a rendezvous, can lose the job in the same way. That was not tried.
