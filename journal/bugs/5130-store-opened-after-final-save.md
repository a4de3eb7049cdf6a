# A store that opened just after the emergency save was never saved

Rank: 1. Status: fixed. Tests: `cases.hosts.store_opened_after_final_save_is_lost`.

**Found by** a model testing the fix of [bug 5103](5103-cancel-saves-nothing.md).

**How it showed.** The program handled SIGTERM, and was reading its input when the job was cancelled. It then opened a store and wrote. `--cancel` exited with 0, and the next run was refused.

**Cause.** The saver looked for stores once, and the ranks had 30 s more.

**Fix.** The saver first notes that the job is ending, and a start that finds the note fails. One that has passed that check has the handlers' time in which to get on record.
