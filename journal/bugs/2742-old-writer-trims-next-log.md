# The writer of an erased log trims unread records of the next one

Rank: 1. Status: open. Tests: `cases.coordination.old_writer_trims_next_log`.

**Found by** a model testing the fixes for erasures and resets.

**How it showed.** A writer noted position 9. Another rank erased the prefix, and the writer appended 12 more records with no error. Its `trim(9)` was OK, and erased nine of them (3 of 3 runs, and at 1a94ae0c; 0 of 1 if another handle appended). `log.h` says that such a trim is `Lost`.

**Cause.** Each append overwrites `last_appended_tag_`, so the check of bug 2520 forgets that the handle has given out positions of an earlier log.

**Tried.** A handle kept the tag of its first append. The case passed, but two tests of `recipes.Logs` then got `Lost` from their trims, so it was taken back.
