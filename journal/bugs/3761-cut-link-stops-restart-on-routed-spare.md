# One cut link kept a rank from restarting on a spare in another subnet

Rank: 2. Status: fixed. Tests: `cases.noise.cut_link_stops_restart_on_routed_spare`.

**Found by** a model injecting random faults, at 3d83c52e.

**How it showed.** The spare reached six of the seven living ranks. Its `open` failed after the whole timeout, and blamed the network. In the job's own subnet, such a restart joined at once.

**Cause.** `RestartChecks` demanded an answer from every host that it tried, to rule out a spare that reaches only its router.

**Fix.** More than half are enough. The spare joined in 0.2 s. One that reaches a single host of three is still refused (`bootstrap.Networks.ASpareWithoutTheFabricIsRefusedWithTheReason`).
