# Workers outlive the erasure of a ledger of 0.6.0, and after a reset the next ledger has their results

Rank: 1. Status: fixed. Tests: `cases.coordination.workers_outlive_erasure_of_old_ledger`.

**Found by** a model testing the clients and connectors.

**How it showed.** A ledger was restored from a snapshot of 0.6.0, and erased while four workers were busy. With no fault, a `finish` that began after `erase_prefix` had returned was true in 12 of 12 rounds.
In a job that had had a reset, the next ledger of the name had 32 to 96 results before its first claim (4 of 4 runs). Neither showed in 3 runs with ledgers that this build made.

**Cause.** The fix of bug 2444 leaves out ledgers with the ID 0: `erase_strays` skips their keys, so the pages that workers wrote during the erasure stay, and take claims and results.
After any reset, `agree_on_shape` takes such pages for a ledger whose header was lost (`size_of_pages_left`), and gives the new ledger the ID 0 too.

**Fix.** The second scan takes the pages of such ledgers too, unless a header with the ID 0 stands.

**Test.** The case showed the fault before the fix. It passes now, also with `--control`.
