# A claim on an erased ledger finishes the task of a new ledger of that name, with the old result

Rank: 1. Status: fixed. Tests: `cases.coordination.old_claim_finishes_task_of_new_ledger`, `recipes.SharedClaim.OfAnErasedLedgerFinishesNothingThroughAnyHandle`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: ensemble.h: `finish` is 1 "for exactly one claim of each task". The old task had been finished by another claim, and the new task was never this worker's. An erased log is `Lost` to its old readers, and erased checkpoints give their old writers `Conflict`. No page forbids reusing the name of an erased ledger, and docs/command.md offers `erase --prefix` for ledgers.
With --control the second ledger has another name. Needs NumPy.

**Cause** (read): `Ledger::store_result` (src/recipes/ledger.cpp) finishes any slot that is not finished, whichever claim it is given. Neither a claim nor a page says which ledger of that name it belongs to.

**Fix.** A task's first claim draws 32 bits of its ID, and each takeover inherits them. `finish` needs the slot to have those bits, through whichever handle it comes. The old handle's other calls are bug 2195.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** A stale claim passes with a chance of 2^-32. A claim whose page a reset took can no longer win; the task's next claim does.
