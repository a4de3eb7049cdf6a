# The writer of an erased log trims unread records of the next one

Rank: 1. Status: fixed. Tests: `cases.coordination.old_writer_trims_next_log`, `cases.coordination.new_reader_hides_old_log_from_trim`, `recipes.Logs.AHandleOfAnErasedLogTrimsOnlyWhatItHasReadOfTheNext`.

**Found by** a model testing the fixes for erasures and resets.

**How it showed.** A writer noted position 9. Another rank erased the prefix, and the writer appended 12 more records with no error. Its `trim(9)` was OK, and erased nine of them (3 of 3 runs, and at 1a94ae0c; 0 of 1 if another handle appended). `log.h` says that such a trim is `Lost`.

**Cause.** Each append overwrites `last_appended_tag_`, so the check of bug 2520 forgets that the handle has given out positions of an earlier log.

**Tried.** A handle kept the tag of its first append. The case passed, but two tests of `recipes.Logs` then got `Lost` from their trims, so it was taken back.

**Fix.** `GivenPositions` notes the log of every position that a handle gives out, by an append, `end`, `first` or a read. After a change of log, the handle trims only what it has read of the new one from 0,
until it has read past all old positions. Python opens a new handle for each read from 0, which forgot the old log too. Those now share the notes.

**Changed tests.** Those two tests, and the set-ups of `follower_carries_on_in_new_log` and `record_is_refused_for_good_after_reset`, made just the trim that `log.h` refuses. They now trim through a new handle, and check what they did.

**Cost.** A program that keeps one handle across erasures, and trims what it has not read, must open the log again.

**Runs.** The case passes 6 of 6 runs side by side, and with `--control`. It showed the fault at 20cf70d3.
