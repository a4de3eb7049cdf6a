# After `--reset-lost`, a replaced checkpoint writer's puts were accepted

Rank: 3. Status: fixed. Tests: `cases.checkpoints.reset_lets_old_checkpoint_writer_back`.

**Found by** a model testing the clients.

**How it showed.** A writer that had been refused took the model back.

**Cause.** An empty record refused nobody.

**Fix.** A handle that was refused, or that has written and is not in the record, gets `Conflict` until it calls `latest`. The case failed on the old
code.

**Cost, limits and options.** The current writers get one `Conflict` too if their record is lost.
