# After the job's directory was deleted and restored, `recover` brought an erased key back without its flag

Rank: 1. Status: partly fixed. Tests: `cases.membership.restored_record_forgets_thin_lists`, `cases.membership.deleted_notes_hide_thin_list`.

**Found by** a model that tried to break the fixes of this part.

**How it showed.** As [bug 41](041-recover-brings-back-erased-key.md), with the directory removed after the erase. The keeper wrote the
record again, and the note was gone.

**Cause.** `recover` takes the lack of a note for proof that nothing happened.

**Fix.** Before it restores the record, the keeper leaves a note that no view ever settles. `recover` then asks for its flag whenever the
dead held most seats.

**What is left.** If only the notes are deleted, and the record is not, nothing shows it. A first note, written at launch and demanded by `recover`, would show it, and would replace this fix.
