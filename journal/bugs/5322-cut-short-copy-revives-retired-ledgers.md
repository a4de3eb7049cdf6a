# A copy of a snapshot that lacks its last file passes for whole, and retired ledgers run again

Rank: 1. Status: fixed. Tests: `cases.coordination.cut_short_copy_revives_retired_ledgers`.

**Found by** a model testing the operator's tools, in release 0.7.0.

**How it showed.** A copy was cut short before `reset-ranges`. A job was restored from it, and handed out the tasks of retired ledgers again.

**Cause.** The manifest lists neither `reset` nor `reset-ranges`, and the absence of the second meant that no range was reset.

**Fix.** `reset` says whether the list belongs beside it, and format 2 must have `reset` from generation 1,024 on. A restore fails without either. A reader takes every range for reset.

In a snapshot of release 0.7.0, `reset` does not say so. A missing list there still looks like a reset of blocks alone.
