# After `--reset-lost`, a put completed a step that had lost a part, which erased the only intact one

Rank: 1. Status: fixed. Tests: `cases.checkpoints.broken_step_evicts_intact_one_after_reset`.

**Found by** a model that tried to break [the new rule of checkpoints](../checkpoint-lives.md) on real processes. Its script showed the fault on that
code, and passes now.

**Cause.** Only `latest` checked the parts, and `keep` was applied before that.

**Fix.** The put that would complete a step checks its parts if there has been a reset since it began, and discards it if one is missing.

**Cost, limits and options.** A guest fetches the view for that, at most once a second.
