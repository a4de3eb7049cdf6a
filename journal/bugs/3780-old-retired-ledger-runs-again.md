# After a reset, a ledger that e3f1ec6 had retired ran again

Rank: 1. Status: fixed. Tests: `cases.coordination.old_retired_ledger_runs_again_after_reset`.

**Found by** a model testing the proof in [bug 383](383-retired-ledger-ran-again.md), which had called this remainder unavoidable.

**How it showed.** A snapshot of e3f1ec6 was restored, and eleven of twelve nodes were lost. With one of four choices of the survivor, all 10 tasks of its retired ledger were finished again.

**Cause.** A name is free if any of its 9 keys is absent from a range that was never reset. e3f1ec6 wrote only 2 of them for a small ledger, so the absence of the other 7 proved nothing.

**Fix.** A restore adds those 7 seals, as such data comes into a job in no other way. They have the lowest version, and are written only where no key is.

**Cost.** Seven small keys and seven calls for each such ledger. The seals have no count, so `progress` is `Lost` if a reset takes the header, as before.
