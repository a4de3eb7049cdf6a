# A dead filler was taken for a last copy, so its restart was refused

Rank: 2. Status: fixed, and never released. Tests: the simulator's demand that the job is usable.

**Found** by seed 9730 while fills were being built. That restart was the only rank of the second domain, so no range could serve.

**Cause.** Every member of a range with no holder up counted as a last copy, though other fillers had all its writes.

**Fix.** A member holds a last copy only if its part of the log begins before what the other members that are up have between them. Restarts, releases and returns use that one rule.

**Cost.** None.
