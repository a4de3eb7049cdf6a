# A put just after a reset erased the last intact checkpoint

Rank: 1. Status: fixed. Tests: `cases.checkpoints.guest_evicts_intact_step_just_after_reset`.

**Found by** a model testing the clients.

**How it showed.** A guest completed a step within a second of `recover --reset-lost`. In 12 of 127 models that step lacked a part, and the intact one before it was erased.

**Cause.** A step's parts are checked only if the view shows a reset, and a guest kept its view for a second. A rank that wakes has an old one too.

**Fix.** The view is now as new as the checkpoints' record that was just read: see [views-and-reads](../views-and-reads.md).

**Cost.** That of bug 380. A guest also fetches a view whenever an answer shows a newer one.

**Test.** If the client ignores the epochs of answers, the case fails for 8 of 145 models.
