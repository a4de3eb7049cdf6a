# The two ends of a slow path tested each other for ever

Rank: 3. Status: fixed. Test: `sim.SlowNodes.TheEndsOfASlowPathStopTestingEachOtherOnceNoWorkWaits`.

**Found by** a search of 30,000 seeds, of which two ended "data still moves after 120 s". An idle job had sent 2.5 GB of probes over one link.

**Cause.** A node that finds another slow asks that one to test it in turn, which asked the first again. That ended only if the council suspended one.

**Fix.** A verdict is passed on only if work has waited in the last 8 s.
