# After a reset, a process can never again append a record whose append was `Unknown`

Rank: 3. Status: fixed. Tests: `cases.coordination.record_is_refused_for_good_after_reset`.

**Found by** a model testing the clients and connectors.

**How it showed.** An append of `ready` ended `Unknown`, and a reset took the log. Once the new log had been trimmed, each of five appends of those bytes was `Lost`, while other records went in
(4 of 4 runs; 0 of 2 with no trim). The message says to read the log, but a program that finds no such record there still cannot append it.

**Cause.** `may_have_had` is true for any trimmed log, also one that began after the reset. `append` then puts the same fate back into `UntoldAppends`, so the refusal never ends.

**Fix.** A settle that fails because a reset emptied the write's range now says so (`kTakenByReset`). Such an append is in no log and can never land, so its repeat is made.
The log is searched only for an append whose ticket was forgotten, which the log may really have.

**Runs.** The case passes 6 of 6 runs side by side, and with `--control`. With its new set-up (bug 2742) it still showed the fault before this fix.
