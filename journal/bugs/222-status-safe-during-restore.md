# `status` said that every key was usable while the job still loaded its snapshot

Rank: 1. Status: fixed. Tests: `cases.snapshots.status_is_safe_during_restore`.

**Found by** a model testing the operator's tools.

**How it showed.** During a restore over 20 Mbit/s links `status` printed SAFE and exited with 0, while `holdfast get` ended `Unavailable`.

**Cause.** The verdict asked only whether each range's holders answer. They do, and are empty. Guests are refused by another rule, which it did not know.

**Fix.** No range counts as serving while the view says that the job restores. The headline says why, and the JSON has `job.restoring`.

**Test.** The case failed before the fix, and its control passed.

**Cost.** A monitor now sees exit code 2 during a restore.
