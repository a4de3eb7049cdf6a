# One crash costs a job its whole last snapshot, though two holders that run have every key

Rank: 1. Status: fixed. Tests: `cases.snapshots.last_snapshot_forgets_paused_holders`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** Seven nodes in two domains keep three copies. One domain is paused as the job closes, so after a minute the job begins to save without it. A node of the other domain dies during that save, and the paused domain wakes. No write was taken since it paused, but its copies no longer count.
Promise: docs/guarantees.md (any two crashes), docs/snapshots.md (the last snapshot needs one holder a range), docs/guarantees.md (all returns if ranks were only paused), the manual (no silence makes a rank give up its copies).
--control leaves the crash out. --early lets the node die before the save, which is survived.

**Cause**, at 1a94ae0c. the thin branch of View::apply_promotion in membership/view/view_lists.cpp takes silent holders off the list, and View::relist keeps no reserve unless the range has fillers. A sealed view takes no write, so their copies stay current.

**Fix.** The last snapshot no longer changes a list. A range that does not serve is cut on its primary, tail included, so silent holders stay holders. [The decision](../copies-below-the-floor.md) has the options.

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`.

**Cost.** None known. The save no longer waits 30 s for silent holders.
