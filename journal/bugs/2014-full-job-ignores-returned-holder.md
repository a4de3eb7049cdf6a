# After two crashes in a job that lacks room, keys stay unavailable though a rank that is up has them

Rank: 2. Status: open. Tests: `cases.recovery.full_job_ignores_returned_holder`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** Five nodes keep three copies, and the program of one has taken nearly all of its memory. A holder pauses, so its ranges get a new member. The other two holders die before that has the rows, and the paused one wakes with all of them. It is never listed again, as no third node has room. Without the pause, the same ranges serve reads.
Promise: docs/guarantees.md (all returns if ranks were only paused), the manual (a range with no room for a copy serves reads and erases), docs/guarantees.md.
--control leaves the pause out.

**Cause** (read): Repair::plan in replication/repair.cpp drops its choice of list if that is below the floor, and keeps the present one. The thin list of View::apply_promotion is made of the present list too. So a reserve comes back only through a list that meets the floor.
