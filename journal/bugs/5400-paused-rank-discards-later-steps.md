# A rank that paused before `resume_all(at_most)` discarded every later checkpoint

Rank: 1. Status: fixed. Tests: `cases.checkpoints.paused_rank_discards_steps_saved_since_going_back`, `recipes.GoingBack.ARankThatMissedALifeDiscardsItsStepsOnlyOnceItHasResumed`.

**Found by** a model testing checkpoints.

**How it showed.** Four ranks went back to step 2 without the fifth, and saved steps 3 to 6. The fifth woke and made the same call, which left no step at all.

**Cause.** The call noted at its first look which lives it might discard. That guarded only against a pause within the call. After its `Conflict` it forgot the note, so a repeat discarded the steps too.

**Fix.** `lives_to_cut` goes through the lives on record from the newest, and leaves out each whose barrier opened without this rank, until it meets one that the rank attended. The note lasts until the handle has resumed.
Where a reset has taken the attendance, a handle that has resumed goes by the lives that it knew then.

**Test.** The case fails at f119590d, and passes with the fix. The unit test covers a new handle, repeats, and going back after a plain resume.

**Cost.** One get for each life on record that the handle does not know, only with `at_most`. A rank that missed a life must resume plainly before it alone can go back.
A new handle knows only the lives on record, so it still gets `Conflict` if the life that its rank attended saved nothing and is over. The unit test first expected otherwise.
