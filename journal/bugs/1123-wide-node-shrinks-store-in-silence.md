# One node with more ranks shrank the store to a third, and nothing said so

Rank: 3. Status: fixed. Tests: `users.default_budget`, `kademlia.Plan.SaysHowMuchUnevenNodesShrinkTheStore`.

**Found by** a model testing uneven nodes.

**Cause.** Ranges are dealt out by rank, and default budgets by node.

**Fix.** `open` logs the capacity, and `plan` takes a list of ranks per node. The store is no larger.

**Test.** At b9d89b05 the log has no such line.
