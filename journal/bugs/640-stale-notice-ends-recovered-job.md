# A notice from ranks that `recover` had declared dead let a later short cut end the job

Rank: 1. Status: fixed. Tests: `cases.recovery.stale_notice_ends_recovered_job`.

**Found by** a model that tried to break the fix of [bug 49](049-cut-off-rank-misses-end.md), which caused it. It was in no release.

**How it showed.** Five of eight nodes were cut off, and closed the job. The three others were recovered, and worked on after the cable was mended. A cut of 4 s then ended them, with all their keys.

**Cause.** The five's notices arrived, and were kept for good. They did not say which views had ended, so they were believed as soon as the new council could not deny them.

**Fix.** A notice is sent only by a rank that holds the closing view, or a notice of it, and names that view. It counts only while the receiver's view is of the same era. An era has one line of views, and a recovery that gives up
the dead's decisions begins another. So a notice is now the council's own decision, never hearsay that was passed on.

**Cost.** A job that closes without a council sends no notices.
