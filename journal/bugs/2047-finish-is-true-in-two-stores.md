# A ledger's `finish` is true twice for one task

Rank: 1. Status: fixed. Tests: `cases.coordination.finish_is_true_in_two_stores`, `recipes.SharedClaim.IsTrueOnceIfTwoClientsRepeatItThroughFaults`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: ensemble.h, docs/ensembles.md ("`finish` is true exactly once") and ensemble.h ("`number` is 1 for exactly one claim of each task, and then only once", "One other store may repeat it too"). It is the rest of bug 696.
A guest in C keeps a copy of its failed claim, as one does who hands it to another thread or process.
With --control both repeats go through the first store. Needs gcc and NumPy.

**Cause** (read): `Ledger::finish` and `Ledger::store_result` (src/recipes/ledger.cpp). A store with no record of the claim trusts the mark in the claim's ID, and gives 1 if the slot was finished by that claim. Nothing in the ledger notes that a repeat has been answered.

**Fix.** A repeat is true only if it writes its store's signature into the finished slot, by a conditional put. A second store first leaves a note, which retiring copies into the header. So the first store, which can still answer from its ticket once the page is gone, knows not to.
The seeded test then found a second way: a store that had answered, and failed in a later call with a stale page, was true again. A store now remembers that it has answered.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** One write for a repeat, and two more calls in a second store. If that write ends `Unknown` too, the 1 may be with its store alone.
