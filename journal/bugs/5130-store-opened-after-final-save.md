# A store that opened just after the emergency save was never saved

Rank: 1. Status: fixed. Tests: `cases.hosts.store_opened_after_final_save_is_lost`, `cases.launching.handler_cannot_open_store_to_save`.

**Found by** a model testing the fix of [bug 5103](5103-cancel-saves-nothing.md).

**How it showed.** The program handled SIGTERM, and was reading its input when the job was cancelled. It then opened a store and wrote. `--cancel` exited with 0, and the next run was refused.

**Cause.** The saver looked for stores once, and the ranks had 30 s more.

**Fix.** The saver first notes that the job is ending, and a start that finds the note fails. One that has passed that check has the handlers' time in which to get on record.

**A first form refused every store.** A model testing it found that a handler could then no longer open a store to checkpoint, as it could in f119590d. A store that saves itself may now open. If it is killed before its close, the next run is told, as after any death.
