# A job loses one domain, and then its whole last snapshot, though a rank that runs has the keys

Rank: 1. Status: fixed. Tests: `cases.snapshots.last_snapshot_ignores_returned_holder`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** Seven nodes in two domains keep three copies. One node pauses, so a range of it gets a new member. The other domain dies before that member has the rows, and the paused node wakes with all of them. It is never listed again, so the range has no holder, and the job cannot save itself when it closes.
Promise: docs/snapshots.md (the last snapshot has every acknowledged write, and needs one holder a range), docs/guarantees.md.
--control leaves the pause out. --default-copies keeps four copies, and pauses two nodes.

**Cause**, at 1a94ae0c. Repair::plan in replication/repair.cpp drops its choice of list if that is below the floor, and keeps the present one. The thin list of View::apply_promotion is made of the present list too. So a reserve comes back only through a list that meets the floor, and one domain cannot.

**Fix.** Where no list can meet the floor, a reserve that is back is sent what it missed, and is added to the list as that is (`Repair::step_to_recall`, `View::extend_list`). The last snapshot then reads that holder, with no new list. [The decision](../copies-below-the-floor.md) has the options.

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`.

**Cost.** None known.
