# A follower that waits at a log's end does not hear that the log has been erased

Rank: 3. Status: fixed. Tests: `cases.coordination.follower_sleeps_through_erase`.

**Found by** a model [checking a lab's calls](../lab-calls-checked.md).

**How it shows.** It raises `Lost` only at its timeout, or at the next append to that name. It misses no record.

**Cause.** It waits for the length's key, and an erase ends no wait. Polling would find it, but followers must not poll. It needs a wait that an erase also ends.

**Fix.** A primary ends a wait for the length of a log that had records with "not found", when it erases that key or finds it gone. Waits for users' keys are as they were.

**Cost.** While a range has waits, it looks at the end of each key that it erases.

**Runs.** The case passes 6 of 6 runs side by side, and with `--control`. It showed the fault at 20cf70d3.
