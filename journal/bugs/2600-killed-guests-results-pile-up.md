# Ranks keep the results of each killed guest's last writes, outside their budget

Rank: 3. Status: fixed. Tests: `cases.memory.killed_guests_results_pile_up`, `cases.memory.results_of_guests_killed_in_batch_or_afar`, `guest.ResultsOfAGuest.*`.

**Found by** the model that fixed [bug 2303](2303-closed-guests-results-pile-up.md), of which it is the rest.

**How it showed.** Each guest that ends without closing, right after a batch of thousands of writes, leaves about 0.1 MB on a holder. That stays until its gateway has served 1,000 more.

**Cause.** A gateway releases results only when the guest says that it closes.

**Tried.** The first build released them whenever the connection ended in order, which covers most kills. It was dropped: a proxy or a firewall ends a live guest's connection in the same ways, and that guest needs those very results to settle its writes.

**Fix.** Results go only on evidence that nobody can ask for them (`guest/kept_results`). There are two new kinds, and each has its half of the second case:

| Evidence | Covers | 150 guests added, before | Now |
|---|---|---|---|
| The guest says that it has heard all of a batch | Any guest that is killed between batches | 14 to 15 MiB a rank | 0 to 1 |
| The gateway can take a local name that it saw the guest hold | A guest on its host, whenever it is killed | 14 to 15 MiB | 0 |

The first releases only the numbers that were heard. Releasing the whole grant would make a write that was cut off on its way `Unknown`, where it can now be settled as cancelled.

**Cost.** One small packet after each batch of over eight writes, and one Unix socket in each guest that writes.

**What must stay.** A guest on another host that is killed within a batch looks like one that is cut off, and `holdfast.h` promises that one its results for about 1,000 more guests. They stay that long.
