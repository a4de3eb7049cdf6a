# A job that starts just before another's last snapshot is done makes that fail, and starts empty

Rank: 1. Status: fixed. Tests: `cases.series.next_job_spoils_last_save`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** With no fault, and a `HOLDFAST_DIR` that the second job cannot see, the first job's `close` fails, and the second starts empty and exits with 0, in 3 of 3 runs and 0 of 3 controls. A plain save of 600 MB showed it too. It passes at 1a94ae0c. The promise: a store that starts beside a last save waits or fails, and the last snapshot has every write.

**Cause.** New with the fix of bug 2031. `Tenancy::take` stakes its claim before the 3 s of `refuse_if_being_closed`. A save that ends in that time sees the claim and removes its own partial directory, so the newcomer finds no open last save and goes on.

**Fix.** The newcomer looks for a last save before it makes its claim.

**Cost.** None.
