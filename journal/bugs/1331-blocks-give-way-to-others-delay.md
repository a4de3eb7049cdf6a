# On busy processors a lone block of 8 MiB ran out of time on idle links

Rank: 3. Status: fixed. Test: `sim.LargeCalls.AreNotSlowedByADelayThatTheyDoNotCause`.

**Found by** a run of 1,024 ranks on machines that were 85% busy. One block call in a hundred failed.

**Cause.** A pull window takes delay for a queue. At 30 ms it settles at about 60 KB, which is 2 MB/s. A rank's usual lateness is added to the target, but the ranks' waits vary too much for that.

**Fix.** A block that falls behind on a rank whose timers run late is pulled with the longest target. See [calls-beside-a-fill.md](../calls-beside-a-fill.md).
