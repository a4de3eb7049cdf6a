# After a reset, a resume waits out `retry_for` for a range that it does not need

Rank: 3. Status: fixed. Tests: `cases.checkpoints.resume_after_reset_waits_for_other_range`.

**Found by** a model testing the fixes for Zarr, tables, erasures and resets.

**How it showed.** With one range paused and a `retry_for` of 12 s, the quickest of 8 first resumes took 12 s (2 of 2 runs; 0 of 2 with no reset; 0 of 1 at 1a94ae0c, where it took 0.02 s).

**Cause.** `erase_unlisted`, from the fix of bug 2532, is meant not to stop a model that has no key in that range. But `keys_with` scans with the handle's `retry_for` before it gives up.

**Fix.** That scan is made without `retry_for`. If it fails, the next life makes it, as before.

**Cost.** A range that is down still holds the resume up for the 1.6 s of one call. After an outage that `retry_for` would have outlasted, unlisted parts now stay until the next life.

**Test.** The case took 12.3 s before the fix, and 1.6 s with it.
