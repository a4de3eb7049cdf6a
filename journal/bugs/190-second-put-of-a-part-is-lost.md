# A part that was put again before its step was whole was acknowledged, and `get` gave the older value

Rank: 1. Status: fixed. Tests: `cases.ensemble.second_put_of_a_part_is_lost`.

**Found by** a model that tried to break [the new rule of checkpoints](../checkpoint-lives.md) on real processes. Its script showed the fault on that
code, and passes now.

**Cause.** The fix of bug 89 sent a writer's n-th put of a step to the n-th save, and the other parts completed the first.

**Fix.** The earlier part is dropped first, so the later takes its place.

**Cost, limits and options.** Until the second put is stored, the step lacks that part.
