# Critical rewrites and urgent copies keep to no budget, so their storm could fill the uplinks

Rank: 2. Status: open. Tests: none, as it has not been shown.

**Found by** a model reading the code, as U20. It is what [bug 4220](4220-unsafe-blocks-take-down-survivors.md) left.

**How it would show.** A fault leaves every block with under two spare fragments, as the loss of a domain and a node can in a job of three or four domains. All primaries then rewrite at once, and on nearly full uplinks the survivors' calls fail as they did in bug 4220.
Since [bug 5001](5001-unconfirmed-rows-put-repair-off.md), blocks that never got all their fragments reach that state one death sooner.

**Open.** No cure was tried. Under the budget, a range that sees a queue has one second in 128, and two more crashes in that time would lose data. A cure must slow such work without stopping it, and needs a case that shows the storm first.
