# A job that is below the floor answers no get, though ranks that run have every key

Rank: 2. Status: open. Tests: `cases.recovery.no_read_below_the_floor`.

**Found by** reading, against the rule that whatever running ranks have can be read. The manual says that such a job waits for `recover`.

**How it shows.** A job of two domains loses one, and keeps its council. Gets and snapshots by hand end `Unavailable` until a recovery or a restart. Its last snapshot is made all the same.

**Cause.** A get needs a round of the whole list, which shows that no later list has taken a write.

**What was considered.** See [the decision](../copies-below-the-floor.md). A safe get needs a majority of the council to confirm the primary's view, and must refuse the keys of the tail. That was not built.

**Rank.** It was filed as 3, but every get fails until the operator acts.
