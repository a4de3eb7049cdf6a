# In a full store, writes waited for good for room that was never freed

Rank: 2. Status: fixed. Tests: `sim.Search.WritesDoNotWaitForRoomThatNeverComes`.

The seed search found it in 3 of 200,000 seeds, after `recover` with budgets of 1 MiB. It came with the fixes of bugs 100 and 208.

**Cause.** A holder reported a spare copy, and the tail of a range that is down, as about to be freed. Either can stay for ever. A write that needed that room then ended `Unavailable` each time, and never `Full`.

**Fix.** Such memory counts as about to be freed for 15 s. A first version began that time again with each try at a copy, and one of the seeds still failed.
