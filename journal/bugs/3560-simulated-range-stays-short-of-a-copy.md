# The simulator demanded full copies sooner than the seed's repair rate allows

Rank: 3. Status: fixed. Tests: `cases.recovery.simulated_range_stays_short_of_a_copy`, `sim.Search.CopiesMayTakeAsLongAsTheirRateNeeds`.

**Found by** the 10,000 seeds from 7100000001, at 5d55c4cd. The fault was in the check, and the library is unchanged.

**How it showed.** In about 1 seed in 5,000 the check `full copies` said that a range was not in place after 120 s.

**Cause.** Half of the seeds limit copies that are not urgent to 1 MiB/s for each rank, where a real job has 128. These seeds also have 200 keys of up to 3 MB, and one rank is left as the primary of several ranges.
It had more to send than that rate carries in 120 s. Nothing was stuck. From second 20 to second 120 it offered this much in large values, each offer counted once (simulated):

| Seed | Rank | MiB/s |
|---|---|---|
| 3682653 | 0 | 1.01 |
| 3688085 | 2 | 0.97 |
| 7100003269 | 16 | 1.01 |
| 7100003591 | 9 | 0.98 |

**Not shown.** All 10,000 seeds had passed at 4c9eb8be, so we suspected the fixes of bugs 2904, 3080 and 3441. Nothing points to them, but the two builds' repair was not compared.

**A second reading** agreed that the old limit demanded more than the seed's rate carries. It found the new one looser than it need be: in such seeds it covers every range, and not only the busy primary's. A copy that never ends still fails.

**Fix.** When the demand begins, the check adds up the tables that each primary has to send, once for each missing holder. The limit is the time that the busiest needs at the rate, plus 30 s, or 120 s if that is longer.
So it is unchanged unless a rank has over 90 s of copying before it.

| Not chosen | Why |
|---|---|
| A longer limit for all seeds | It would hide a stall in the others |
| Stop the clock while copies move | A copy that begins again for ever would pass |
| Draw a higher rate | That changes the workload |

**Test.** All four seeds fail before and pass after.
