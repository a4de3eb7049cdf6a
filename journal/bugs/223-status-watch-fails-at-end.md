# `status --watch` exited with 1 when a healthy job ended

Rank: 3. Status: fixed. Tests: `cases.leaving.status_watch_fails_at_end`.

**Found by** a model testing the operator's tools.

**How it showed.** The ranks closed well, and the watcher failed with "closed".

**Cause.** It stopped only on seeing the closing view, which lasts for milliseconds. Its next question nearly always met a job that had finished.

**Fix.** A job that has closed ends the watch, with the code of the last report. By reading, there was a second way to fail: a job that closes between the view and the questions to
its ranks looks unavailable. So a reading in which a rank was silent is now dropped if the job has ended since. That race was not reproduced.

**Wrong guess.** I took `Closed` to mean a job that had closed. A guest also gets it from one that was killed, so the first fix exited with 0 after a crash.
The watch now asks the job's record, and `cases.launching.status_watch_passes_killed_job` failed until it did.

**Test.** The case failed before the fix.

**Cost.** One more fetch of the view for each report while ranks are down.
