# One cut link kept a rank from restarting on a spare in another subnet

Rank: 2. Status: fixed. Tests: the case `cut_link_stops_restart_on_routed_spare`.

**Found by** a model testing random faults, at 3d83c52e.

**How it showed.** The spare reached six of seven hosts. Its `open` waited for the whole timeout, and then blamed the network.

**Cause.** `RestartChecks` demanded an answer from every host that it tried, to rule out a spare that reaches only its router.

**Fix.** More than half are enough. The spare joined in 0.2 s. One that reaches a single host of three is still refused (`bootstrap.Networks.ASpareWithoutTheFabricIsRefusedWithTheReason`).
