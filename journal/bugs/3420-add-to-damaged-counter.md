# `add` gives a wrong sum for a counter that was damaged in memory

Rank: 1. Status: fixed. Tests: `cases.memory.add_to_damaged_counter`.

**Found by** a model fixing the recipes, from a lead. Damage in memory is outside the promises, but a get refuses such a value.

**How it showed.** One byte of the primary's copy was changed. Four adds of 1 then gave sums that were 167 too low, with OK.

**Cause.** `Writes::state_of` read the count without checking it. The sum got a checksum of its own, and replaced the sound copies. An append reads its log's length in the same way.

**Fix.** The primary checks the count, and cancels the add or append, which ends `Unavailable`. A put or an erase of the key still works. As for a get, no sound copy is fetched.

**Cost.** A checksum of 8 bytes for each add and append. It was not timed.

**Test.** The case failed before the fix, and passes, also with `--control`.
