# Without `resume`, a replaced writer's late put can discard a survivor's part, and only the late one is told

Rank: 1. Status: open. Tests: `cases.ensemble.woken_writer_drops_survivors_last_step`.

**Found by** a longer run of the check of lives, in about 1 random order in 50,000 (`--gtest_shuffle --gtest_repeat=2 --gtest_random_seed=21`).

**Cause.** The rule of [bug 680](680-last-step-dropped-in-silence.md) refuses the put that discards a part. Here that put is of an older life. The newer life's other puts find nothing to discard, and succeed. The survivor hears at its next put.

By reading, the same silence is left where the discarding handle took no ticket and nobody took one after it ([bug 690](690-survivor-of-polling-writer-is-refused.md)).

**What is left to try.** The discard could outdate every look before the discarded put. A try of that for all of bug 680's refusals made more starts without a barrier save nothing. By reading, it also hides the silent ticket that keeps such a start's
remaining writers from mixing with the next. A narrower form was not tried. `resume` avoids the bug.
