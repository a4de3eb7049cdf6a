# In a job that has had a reset, the ledger after an erased one can be retired from the start

Rank: 1. Status: fixed. Tests: `cases.coordination.next_ledger_is_born_retired`.

**Found by** a model testing the clients and connectors.

**How it showed.** In each cycle all ranks finished a ledger and retired it, as the manual shows, and one then erased the prefix. Within 4 to 11 cycles, the next ledger of the name began with a progress of 20 of 20,
and its loops ended well with no task run (4 of 4 runs; 0 in 900 cycles with no reset). The reset was over before the first ledger was made.

**Cause.** Read. A rank that is still in `retire` rewrites the seals during the erasure, which so spares them. Once a job has had any reset, `agree_on_shape` takes a seal or copy with no header
for a ledger whose header was lost, and adopts it, retired. It does not ask whether there was a reset since that ledger was made.

**Fix.** A copy of the header names the last reset that its writer had seen the header outlive. If that is still the last one, the header was erased, and no copy counts.
Erasing the seals again would not do, as a paused rank may write them at any later time.

**Test.** The case passes, also with `--control`.

**Cost.** The header has one more field, which reads as 0 in older ones.

That left the seals to count after the next reset, which [bug 2741](2741-reset-revives-erased-ledger.md) ended.
