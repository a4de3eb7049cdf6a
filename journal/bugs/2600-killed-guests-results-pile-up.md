# Ranks keep the results of each killed guest's last writes, outside their budget

Rank: 3. Status: open. Tests: `cases.memory.killed_guests_results_pile_up`.

**Found by** the model that fixed [bug 2303](2303-closed-guests-results-pile-up.md), of which it is the rest.

**How it shows.** Each guest that ends without closing, right after a batch of thousands of writes, leaves about 0.1 MB on a holder. That stays until its gateway has served 1,000 more.

**Cause.** A gateway releases results only when the guest says that it closes.

**Tried.** The first build released them whenever the connection ended in order, which covers most kills. It was dropped: a proxy or a firewall ends a live guest's connection in the same ways, and that guest needs those very results to settle its writes.
