# Threads that put a handle's first parts together got `Conflict` for a restart that never happened

Rank: 1. Status: fixed. Tests: `cases.checkpoints.threads_get_false_checkpoint_conflict`.

**Found by** a model testing the clients.

**How it showed.** With the manual's recipe and no fault, the step was not saved.

**Cause.** A put read the record before it took the handle's lock, and so missed that another thread had joined. The first form of the new rule had
kept that order, and failed the case too.

**Fix.** The record is read under the lock. The case failed on the old code.

**Cost, limits and options.** A handle's threads read the record in turn.
