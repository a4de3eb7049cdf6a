# A guest of a killed job opened the next job as a private store, which started empty and saved nothing

Rank: 1. Status: fixed. Tests: `cases.series.guest_of_killed_job_makes_next_private`.

**Found by** a model that tried to break the fix of [bug 711](711-scratch-store-of-other-guests.md).

**Cause.** The process had set a new `HOLDFAST_DIR`, but its guest still counted as the job's store, as a killed job's record does not say that it has ended.

**Fix.** If `HOLDFAST_DIR` has changed since the attach, `open` asks the old job. If that answers, the new store is private, as before. If all its ranks ran on this machine and have exited, it does not count.
Otherwise `open` cannot know, and refuses to share the series. The refusal was seen with a paused job, and has no test.

**Rejected.** Forgetting the guest whenever `HOLDFAST_DIR` changes. A scratch store that is named by that variable would then save in a living job's series.

**Cost.** Such an `open` takes up to 5 s longer if the old job is silent, and then fails.
