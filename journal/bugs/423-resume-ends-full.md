# In a full store, `resume` ended `Full` after a life that had saved nothing

Rank: 3. Status: fixed. Tests: `cases.checkpoints.resume_ends_full`, `recipes.SavedModel.OneLifeFollowsAnotherInAFullStore`.

**Found by** a model that tried to break [the rule of checkpoints](../checkpoint-lives.md) on real processes. It showed for 15 to 21 of 60 models, in each of three runs.

**Cause.** A life's random ID takes 9 or 10 bytes in the record. So one time in four the new record was a byte longer than the last, and a write that takes more room is refused.

**First fix.** All IDs got one length. With only that undone, the case fails again, for 12 of 60 models. But the other fields vary too: life 64 takes a byte more than life 63, and so still ended `Full`.

**Fix.** A life is padded to its greatest length. The unit test failed at life 64 before.

**Cost.** About 20 bytes in each model's record.
