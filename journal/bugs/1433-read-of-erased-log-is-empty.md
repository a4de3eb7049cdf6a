# Python's `log.read(position)` gave nothing, and not `Lost`, once the log had been erased

Rank: 1. Status: fixed. Test: `cases.coordination.read_of_erased_log_is_empty`.

**Found by** a model [checking a lab's calls](../lab-calls-checked.md).

**How it shows.** A reader that polls from position 3 sees no records and no error until a new log of that name has more than 3.

**Cause.** `read` compared its start with `end()`, and made no read if nothing lay between. Only a read checks that the log is the same.

**Fix.** It makes one read in that case too.
