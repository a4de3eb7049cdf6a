# A checkpoint's put said "not saved", though a successor had resumed from its step

Rank: 1. Status: fixed. Tests: `cases.checkpoints.saved_checkpoint_put_ends_conflict`, `recipes.LaterSteps/EndedLife`, `recipes.EndedLives.APutWhoseSaveIsForgottenIsNeverOk`.

**Found by** a model testing checkpoints.

**How it showed.** A writer was paused in a put. A successor resumed from that very step, and saved two more. The writer woke, and its put ended `Conflict`.

**Cause.** A put that found its life over, and its save gone from the record, concluded that the save had never been whole. Three more paths denied a put in the same way:
the repeat of a put checked the life before it looked for its step; a failure to erase a late part kept its own status; and a background put reported only its last try.

**Fix.** A put is OK if its save is known to have become whole, `Conflict` if it is known not to have, and otherwise `Unknown`. [The journal](../checkpoint-saves.md#what-a-put-says-when-its-life-ends) has the cases.
