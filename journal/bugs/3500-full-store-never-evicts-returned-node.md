# In a full store, a returned node shuts its spare out, and the launch fails

Rank: 2. Status: fixed. Test: `cases.launching.full_store_never_evicts_returned_node`.

**Found by** a model testing the fixes of evictions, leaving and draining.

**How it showed.** Seven ranks filled their store, and one left, so that a range stayed a copy short. Another node was cut off until its rank had moved, and returned before the spare called `open`.
The old rank ran on, the spare's `open` timed out with "cannot be replaced while data needs it", and the launch ended with code 1. `status` said that any two more nodes could die.
That was so in 3 of 3 runs and 0 of 1 control, and also with a node that lost power in place of the leaver. It passes at 1a94ae0c and at 4c9eb8be (2 of 2 each).
The promise: a returned node's old ranks are killed once their copies and fragments are not needed.

**Cause** (read, not proved by a fix). Since the fix of [bug 3186](3186-two-returned-holders-are-killed.md), only `may_evict` ends a returned node's ranks.
It waits for `Safety::is_repaired`, which never holds while no rank has room for some range's last copy, even if the node has nothing to do with that range.

**Fix.** Copies that no rank has room for do not hold an eviction up, so long as each of the node's ranges keeps two other holders.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** In a full store a range may be left with two copies until the spare has taken one. If it would have only one, the spare is still refused, as the data needs the old rank.
