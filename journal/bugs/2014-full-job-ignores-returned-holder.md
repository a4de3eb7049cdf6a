# After two crashes in a job that lacks room, keys stay unavailable though a rank that is up has them

Rank: 2. Status: open. Tests: `sim.LastCopies.AreReadFromAReserveThatHasNoMemory`, `cases.recovery.full_job_ignores_returned_holder`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** Five nodes keep three copies, and the program of one has taken nearly all of its memory. A holder pauses, so its ranges get a new member. The other two holders die before that has the rows, and the paused one wakes with all of them. It is never listed again, as no third node has room. Without the pause, the same ranges serve reads.
Promise: docs/guarantees.md (all returns if ranks were only paused), the manual (a range with no room for a copy serves reads and erases), docs/guarantees.md.
--control leaves the pause out.

**Cause**, at 1a94ae0c. Repair::plan in replication/repair.cpp drops its choice of list if that is below the floor, and keeps the present one. The thin list of View::apply_promotion is made of the present list too. So a reserve comes back only through a list that meets the floor.

**Fix.** Where no list can meet the floor, a reserve that is back is sent what it missed, and is added to the list as that is (`Repair::step_to_recall`, `View::extend_list`). The list is made thin only after that. [The decision](../copies-below-the-floor.md) has the options.

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`.

**Cost.** A reserve with no memory at all still cannot be used: [bug 2131](2131-reserve-without-memory-is-not-read.md).
