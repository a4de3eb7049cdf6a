# Idle workers of an erased ledger are told at a rate of one a second

Rank: 3. Status: fixed. Tests: `cases.coordination.idle_workers_hear_late_of_erasure`.

**Found by** a model testing the clients and connectors.

**How it showed.** 40 guests waited for a task when the ledger's prefix was erased. Four got `Lost` every 4 s, and 11 to 15 still waited after 18 s (3 of 3 runs; 0 of 2 with `retire`). In another run they left 101 keys under the erased prefix.

**Cause.** `Ledger::claim` does not call `LedgerWatch::leave` when `watch_for_task` throws, so the seats pass on only by expiry, after 4 s. A waiter whose part has no unfinished page never checks
for the erasure until it has won one of the last four seats. Each seat that it takes on the way is a new key that nobody erases.

**Fix.** A waiter that finds its seat gone asks whether the ledger is, before it takes the seat. So all hear within the 4 s of a seat, and leave no key.

**Test.** The case showed the fault before the fix. It passes now, also with `--control`.

**Cost.** One get for each seat that is made.
