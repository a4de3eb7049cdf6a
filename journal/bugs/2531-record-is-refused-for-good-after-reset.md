# After a reset, a process can never again append a record whose append was `Unknown`

Rank: 3. Status: open. Tests: `cases.coordination.record_is_refused_for_good_after_reset`.

**Found by** a model testing the clients and connectors.

**How it showed.** An append of `ready` ended `Unknown`, and a reset took the log. Once the new log had been trimmed, each of five appends of those bytes was `Lost`, while other records went in
(4 of 4 runs; 0 of 2 with no trim). The message says to read the log, but a program that finds no such record there still cannot append it.

**Cause.** `may_have_had` is true for any trimmed log, also one that began after the reset. `append` then puts the same fate back into `UntoldAppends`, so the refusal never ends.
