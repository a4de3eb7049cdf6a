# After a reset, `retire` succeeded and the ledger's tasks were handed out again

Rank: 1. Status: fixed. Tests: `cases.coordination.retire_after_reset_retires_nothing`.

**Found by** the model that closed [bug 383](383-retired-ledger-ran-again.md), which looked for other places that take absence for proof.

**How it showed.** Eleven of twelve nodes were lost while 2,000 finished ledgers were open. Every `retire` was OK, and 15 of the ledgers ran again when they were next opened.

**Cause.** `retire` does nothing for a ledger that has been erased. One whose header and 16 copies a reset had taken looked the same, so no seal was written.

**Fix.** If the header's range has been reset, and a reset came after the handle last saw the header, `retire` is `Lost`.

**Test.** The case fails at 3d83c52e.

**Cost.** A ledger that was really erased gets `Lost` too, if such a reset came before its `retire`.
