# A current head named a stripe that had been dropped

Rank: 1. Status: fixed, in the check. Tests: `holdfast sim --seed 5000000002074984`.

**Found by** the [seed search](../bench-safety.md), as U19.

**The trace.** Holder 21 was benched at 0.354 s, and the primary dropped the stripe of a replaced value 4 ms later. All four players were then killed. The user accepted old values, which made rank 21's old head current.
The drop was right, and that key is lost because four nodes died and its old value had been freed.

**Cause.** The check excused such a head only if it had seen it while the range was in doubt. A notary that had survived still named the dead players, so the check never looked at rank 21.

**Fix.** When old values are accepted, the check notes the heads of the range's running holders that had been dropped before the doubt began. Any other dropped head still fails it.
