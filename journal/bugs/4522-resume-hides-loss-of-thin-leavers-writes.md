# A launcher exits with 0, though a resume has lost the writes of a thin rank that had left

Rank: 1. Status: fixed. Tests: `cases.thin.resume_hides_thin_leaver_of_other_directory`, `cases.thin.resume_hides_loss_of_thin_rank_that_just_exits`, `cases.thin.resume_hides_loss_of_thin_leavers_writes`.

**Found by** a model testing [thin ranks](../thin-ranks.md).

**How it showed.** Under `run --respawn`, a thin rank put a key and called `leave`. All storers then died, and the job resumed from an older snapshot. The key was missing, and `run` exited with 0. A storer in its place is run again.

**Cause.** A store resumes once all its *storers* are back. So it never gets stuck for want of a thin rank, which is what makes a launcher rerun ranks that had ended.

**Fix.** A thin rank that ends without `close` leaves a mark in the job's directory, and a snapshot's `leavers` lists thin ranks too. The resume removes the marks of those that its snapshot has, and a restart removes its own.
If one is left, `run` and `launch` exit with 1 and say why (`OwnStores::why_any_unsaved`). Only `run` has been tried.

**Cost.** One small file for each such rank. It is not run again, as a storer is: the launcher would have to hold the new store open for it. A launcher that does not share the rank's directory sees no mark.

**Second fix.** A thin rank that ends by `_exit` left no mark, and `run` exited with 0 without its write. The launcher now marks each thin rank that it sees end without one. It does not know that life, so any later resume fails the job, even from a snapshot that has the writes.

A rank whose node has a directory of its own was [bug 5423](5423-thin-leaver-of-other-directory.md).
