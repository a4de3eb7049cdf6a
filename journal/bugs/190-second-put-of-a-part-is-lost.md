# A part that was put again before its step was whole was acknowledged, and `get` gave the older value

Rank: 1. Status: fixed. Tests: `cases.checkpoints.second_put_of_a_part_is_lost`.

**Found by** a model that tried to break [the new rule of checkpoints](../checkpoint-lives.md) on real processes. Its script showed the fault on that
code, and passes now.

**Cause.** The fix of bug 89 sent a writer's n-th put of a step to the n-th save, and the other parts completed the first.

**Fix.** The later part takes the place of the earlier.

**Cost, limits and options.** At first the earlier part was dropped before the later was stored, which was [bug 687](687-failed-put-drops-saved-part.md).

**Since** the fix of [bug 2333](2333-two-saves-of-a-step-are-mixed.md), such a put is not acknowledged until the first save is whole, and then belongs to the next.
