# In a job of three domains, two crashes cost the whole last snapshot, if its ranks end by `leave`

Rank: 1. Status: fixed. Tests: `cases.snapshots.leavers_ignore_returned_holder`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** Nine nodes keep three copies. One node pauses, so a range of it gets a new member. The other programs end with `leave`, as an exit does. The range's other two holders die before the new member has the rows. The paused node wakes with all of them, and its program ends too. It is never listed again, as no rank that is leaving may be the third member, and so the job cannot save itself.
Promise: docs/snapshots.md (the last snapshot has every acknowledged write, and needs one holder a range), docs/guarantees.md.
--control leaves the pause out.

**Cause**, at 1a94ae0c. as in last_snapshot_ignores_returned_holder. Repair::plan and the thin list of View::apply_promotion bring a reserve back only through a list that meets the floor.

**Fix.** That of [bug 2001](2001-last-snapshot-ignores-returned-holder.md).

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`.

**Cost.** None known.
