# A lopsided job's default copies left odds of loss of up to 1 in 160

Rank: 1. Status: fixed. Tests: `kademlia.Odds.OfLopsidedJobsAreUnderOneInAThousandToo`.

**Found by** running `holdfast plan` on 300 random shapes, to check the manual's "under 1 in 1,000". Twelve broke it, by `plan`'s own figure. The worst had
domains of 58, 200 and 32 nodes; chassis of 64, 33, 64 and 64 gave 1 in 530.

**Cause.** The default assumed one replica set for every so many nodes as there are copies. Uneven domains made up to 18 times as many.

**Fix.** The job is laid out, its odds are computed from the real placement, and it takes another copy while they are too high. None of the 300 breaks it now.

**Cost.** Those jobs keep 5 copies, not 4. Every rank places all ranges once more at launch.
