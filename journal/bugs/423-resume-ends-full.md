# In a full store, `resume` ended `Full` after a life that had saved nothing

Rank: 3. Status: fixed. Tests: `cases.ensemble.resume_ends_full`.

**Found by** a model that tried to break [the rule of checkpoints](../checkpoint-lives.md) on real processes. It showed for 15 to 21 of 60 models, in each of three runs.

**Cause, as read and not confirmed.** The new life's record could be longer than the last one's, and a write that takes more room is refused.

**Fix.** It has not shown since the change to the record that fixed [bug 322](322-old-life-resumes-after-reset.md), in four runs.

**Cost.** None is known.
