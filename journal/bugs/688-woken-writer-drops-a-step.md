# Without `resume`, a replaced writer's late put can discard a survivor's part, and only the late one is told

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a longer run of the check of lives, in about 1 random order in 50,000 (`--gtest_shuffle --gtest_repeat=2 --gtest_random_seed=21`).

**Cause.** The rule of [bug 680](680-last-step-dropped-in-silence.md) refuses the put that discards a part. Here that put is of an older life. The newer life's other puts find nothing to discard, and succeed. The survivor hears at its next put.

By reading, the same silence is left where the discarding handle took no ticket and nobody took one after it ([bug 690](690-survivor-of-polling-writer-is-refused.md)).

**Fix.** When a doubt discards a part that an established writer put after a look, every ticket taken before that put is outdated. The survivor's new fellows are then refused, as they are without the late put.
And of two looks with no ticket between them, neither counts as the older when deciding who is told. Three of the check's four failures in 160,000 orders were of that kind.
With puts that do not overlap, 640,000 random orders of three lives dropped a step in silence at least 29 times before, and about as many orders 6 times after.

**Cost.** One `Conflict` for a true restart, if the old writers poll and complete a step between the new life's looks and its puts. The same if a polling survivor's put is refused after a successor has looked, though no old writer puts later ([bug 806](806-early-successor-is-refused.md)). The manual has a row for the second, and for the first where a replaced writer puts during the new life's first step. Named lives pay nothing.

**Second fix.** Three more ways to discard a part now outdate the tickets before it.

| The part is discarded | The tickets that go |
|---|---|
| In a life's first step, together with a refused put whose handle looked no later than the part's writer | Those before that writer's first put |
| By a new handle that is refused for it, and may be of an earlier restart | Those before the last put that followed a look |
| By a survivor, if another has put after a look since this one's. Their moments are equal, so the survivor counts the parts as it looks | The same |

The check of lives was run on 600,000 random orders that follow the recipe, with any reads, polls and overlapping puts. The newest life then started again until it saved a step. The figures include the fix of [bug 880](880-refused-lifes-look-is-miscounted.md).

| | Before | After |
|---|---|---|
| Steps dropped in silence | 50 | 0 |
| Orders in which the newest life was refused | 341,794 | 342,462 |
| Further starts, where writers do not poll | 11,054 | 10,997 |
| Further starts, where they do | 228,664 | 231,081 |

**Left open at b9d89b05:** survivors read no part or all, one had put the step before the restart and discards another's part, and no successor has a ticket from just before. So it is with a standby that has polled.
Nobody is then left to outdate, and only the survivor could be refused. That was tried. It took 1% more starts where writers poll, and with no barrier it mixed a step that had not mixed (1 in 80,000 orders).
Outdating tickets whenever a survivor discards a put that followed a look was tried too, and refused 1% more restarts of writers that poll.

`resume` avoids the bug.

**Closed** by deleting inferred lives: with several parts, a put before `resume` is refused.
