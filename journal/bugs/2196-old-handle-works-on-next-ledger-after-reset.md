# After a reset, the handle of an erased ledger still works on the next one of its name

Rank: 1. Status: open. Tests: `cases.coordination.old_handle_works_on_next_ledger_after_reset`.

**Found by** the model that fixed bug 2195, of which it is the rest.

**Cause.** A reset may take a ledger's header, and whoever opens it next draws another ID. So a handle that has not seen its header since a reset accepts any.
The check is also apart from the write: a process that pauses between the two, for a whole erase and a new open, can mark one page of the next ledger as done, or retire it. That was read, not shown.

**Not tried.** A lasting count of a name's erasures, outside the erased prefix, would tell an erase from a reset, and could be part of each key.
