# After `recover --reset-lost`, one crash loses keys that were acknowledged on three nodes

Rank: 1. Status: fixed. Tests: `cases.recovery.reset_drops_paused_copies`, `sim.LastCopies.AResetKeepsTheNewKeysOfPausedFillers`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** A range has lost its old keys, and its three new members take new ones. Two of them pause, and are replaced. The operator gives up the old keys while the replacements are still being sent the new ones. Then the third member dies, and the two wake. They had every new key, but throw their copies away.
Promise: docs/recovery.md (a reset empties only the lost keys), docs/guarantees.md (two crashes), docs/guarantees.md (all returns if ranks were only paused), the manual (no silence makes a rank give up its copies).
--control runs the same reset only after the two have woken.

**Cause**, at 1a94ae0c. View::reset_if_given_up in membership/view/view_lists.cpp builds the range's next state without its reserves, even if fillers remain. Range::prepare_replica then empties their tables.

**Fix.** A reset carries the reserves over. One that has all the keys which are kept has the whole log from then on.

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`. The simulator's test failed on the sources of 1a94ae0c, and passes now.

**Cost.** None known.
