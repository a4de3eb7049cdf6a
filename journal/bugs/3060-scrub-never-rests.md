# A keeper with few fragments checks them ten times a second

Rank: 3. Status: fixed. Tests: `sim.Coding.AKeeperWithFewFragmentsRestsBetweenScrubs`.

**Found by** a model that looked for the load before the burst of bug 2112. It came with the fix of bug 2125, and is in no release.

**How it showed.** MEASURED

**Cause.** `Keeper::scrub` began the next pass as soon as one had ended. So every keeper with 1 MiB or more read 10 MiB a second.

**Fix.** It rests for 10 s between passes.

**Cost.** Damage to a fragment that nobody reads is found up to 10 s later.
