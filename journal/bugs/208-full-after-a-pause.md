# After a holder's pause, puts ended `Full` for 8 s in a store that held two bytes

Rank: 1. Status: fixed. Tests: `cases.memory.full_after_a_pause_with_room_to_spare`.

A model that tried to break the fix of bug 100 paused a holder while one range shrank and another grew. On its return the copy of the second counted the stale rows of the first, and gave up for 10 s. The rank kept that range's stale table meanwhile, and counted it against writes to its other ranges.

A copy that is given up for lack of room now discards its table. A table that no view counts on is reported as about to be freed, so a write that needs its room waits instead of ending `Full`. The tester saw the script fail in 2 of 2 runs before this change.

**Cost.** The next try copies the whole range. In a store that is really full, such a write can end `Unavailable` for as long as a returned rank's copy has yet to begin. The range is still short of a copy for those 10 s.
