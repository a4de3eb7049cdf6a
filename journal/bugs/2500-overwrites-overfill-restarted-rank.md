# Overwrites of blocks take a restarted rank to many times its budget, if that is smaller than the others'

Rank: 2. Status: fixed. Tests: `cases.memory.overwrites_overfill_restarted_rank`.

**Found by** a model testing the core, from reading `Keeper::fits`.

**How it showed.** One of eight ranks was killed, and restarted with 12 MiB where the others had 256. The job was `SAFE`, and then overwrote each block once. That rank ended at 534% of its budget in 3 of 3 runs.
With new keys instead it kept to its budget (3 of 3). With 64 MiB beside 1 GiB it grew to 400 MiB. Only the repair of an unavailable range may exceed the budget, and a memory limit would kill such a spare.

**Cause.** Read, not proved. `KeepTerms::replaced_bytes` gives every keeper credit for the fragment that the put replaces, and a put with full credit always fits. But a keeper that has restarted, or was away, has no such fragment.

**Fix.** The primary names the rows whose keepers have the old fragment, or the old whole copy, and only those get credit. An overwrite that does not grow leaves a full keeper out, as a repair does ([2501](2501-small-restart-stops-repair-of-blocks.md)).

**Test.** The case passes, with that rank at 92% of its budget.

**Cost.** Such a block has fewer fragments to spare, though it survives the promised faults.
