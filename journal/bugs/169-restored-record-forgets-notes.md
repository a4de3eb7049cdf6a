# After the job's notes were deleted, `recover` brought an erased key back without its flag

Rank: 1. Status: fixed. Tests: `cases.recovery.restored_record_forgets_thin_lists`, `cases.recovery.deleted_notes_hide_thin_list`.

**Found by** a model that tried to break the fixes of this part.

**How it showed.** As [bug 41](041-recover-brings-back-erased-key.md), with the directory, or only its folder of notes, removed after the erase.

**Cause.** `recover` took the lack of a note for proof that nothing had happened.

**Fix.** Rank 0 leaves a first note at the launch, which nobody writes again. Without it `recover` assumes that any restart or thin list
may have happened: it asks for its flag whenever the dead held most seats, and wants every dead rank named. A job with a rendezvous has no
first note, so its own setting for this is gone. A cleaner that removes files by age takes the first note first.

**What was tried.** The keeper left a mark when it restored the job's record. That missed a deletion of the notes alone.

**Not covered.** Picking one later note out of the folder leaves it exactly as it was before that note, so nothing that reads it can tell.

**Cost.** One folder and one empty file for each launch. The next launch in that directory removes them.
