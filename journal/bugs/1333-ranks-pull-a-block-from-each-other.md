# Two ranks pulled a block from each other until its call failed

Rank: 3. Status: fixed. Test: `transfer.BlockEnds.ASourceThatIsOnlyAheadDoesNotReplaceOneThatDelivers`.

**Found by** seed 52012866, in which a get of a healthy job ended `Unavailable`.

**Cause.** A receiver changed to a second source that had more bytes than itself, as that could not be waiting for it. But kept pieces broke that rule: the other rank had all but one byte from an earlier try, and was pulling the last from this one.

**Fix.** A second source must have the whole value, and no pieces may be on their way, unless the first has sent nothing for 0.25 s.
