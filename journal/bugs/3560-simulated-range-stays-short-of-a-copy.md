# In about 1 simulated seed in 5,000, a range stays short of a copy

Rank: 3. Status: open. Tests: `cases.recovery.simulated_range_stays_short_of_a_copy`.

**Found by** the 10,000 seeds from 7100000001, at 5d55c4cd, in the simulator only.

**How it showed.** Seeds 7100003269 and 7100003591 end with `full copies`: a range has too few holders after 120 s. No other check failed.

**Cause.** Not traced. All 10,000 pass at 4c9eb8be, so a fix since then may have caused it. That is not proved, as any change of the protocol gives a seed another course.
The fixes of bugs 2904, 3080 and 3441 touch placement and a node's return. No fix was tried.
