# The handle of an erased ledger claims, marks, reads and retires the next one of its name

Rank: 1. Status: fixed. Tests: `recipes.SharedClaim.TheHandleOfAnErasedLedgerLeavesTheNextAlone`.

**Found by** the model that fixed bug 2046, asking what the woken worker's loop does next.

**Cause.** A handle knew its ledger only by name.

**Fix.** The header has a random ID. A handle checks that its ledger still exists before it claims in a page, marks one or gives a result, and is otherwise `Lost`. Its `retire` does nothing. See [identity-by-likeness](../identity-by-likeness.md). What remains is bug 2196.

**Test.** It fails without the fix.

**Cost.** Two gets for each page that a process works off, and one for a `result` on another page than the last.
