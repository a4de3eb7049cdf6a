# Heavy loss between two domains suspends nodes on both sides, or too few

Rank: 3. Status: fixed. Tests: `cases.links.loss_between_two_domains_never_settles`, `sim.Seeds/BadLinks.LossBetweenTwoDomainsTakesOutOnlyOneOfThem`.

It was a lead. With 35% loss between two domains of a busy simulated job, nodes of both were out after 19 s in 14 of 24 seeds. A model testing the core wrote the script, for a job with few calls.

**Cause in a busy job.** Each side accuses the other, and the council judged each node by itself.

**Fix.** It spares a node that only one domain accuses, if a node of that domain is out for the same loss. Only one side then went, in 160 of 160 seeds.

**What was left.** In the script, 1 to 9% of small calls still fail after 20 s. By reading, its links carry too few packets for TCP's counts to be evidence, so nodes go one at a time, when a path test happens to take the loss for a cut.

**Second fix.** The test of speed sends its own probes, so it does not depend on how many calls the job makes ([slow-nodes.md](../slow-nodes.md)).
