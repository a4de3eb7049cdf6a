# A guest's wait for a large value ended `Unavailable` with most of its timeout left

Rank: 3. Status: fixed. Tests: `cases.guests.guest_wait_gives_up_early`.

**Found by** a model testing the core. The holders paused for 3 s after the keys were put, and 2 of 20 waits of 60 s failed.

**Cause.** A gateway withholds a value that it has no room for, and the guest asks again as for a get, within 1.6 s. If that ended `Unavailable`, so did the wait.

**Fix.** While the wait has time left, the guest sends it again as a plain wait, as it does if the key has gone meanwhile. A plain wait that is refused still ends at once, and so does a lost key's.

**Test.** The case fails before the fix.

**Cost.** None.
