# A keeper with few fragments checks them ten times a second

Rank: 3. Status: fixed. Tests: `sim.Coding.AKeeperWithFewFragmentsRestsBetweenScrubs`.

**Found by** a model that looked for the load before the burst of bug 2112. It came with the fix of bug 2125, and is in no release.

**How it showed.** An idle job of 40 ranks held 240 MiB. Each rank used 0.37% of a core, against 0.26% at 1a94ae0c (one run each, side by side on a busy machine).

**Cause.** `Keeper::scrub` began the next pass as soon as one had ended. So every keeper with 1 MiB or more read 10 MiB a second.

**Fix.** It rests for 10 s between passes.

**Test.** The same measurement gave 0.29% against 0.27%. The simulator's 16 keepers make 96 passes in 55 s, and 8,721 without the fix.

**Cost.** Damage to a fragment that nobody reads is found up to 10 s later.
