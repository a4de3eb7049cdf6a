# An outage of the store used up every member's failures

Rank: 2. Status: fixed. Tests: `cases.members.store_outage_gives_members_up`, `batch.WatchedMembers.AStoreThatStaysDownExcusesFailuresOnlyForFiveMinutes`.

**Found by** a model reading the launcher for other forms of [5214](5214-cut-off-host-gets-member-given-up.md).

**How it showed.** All servers were paused for 30 s. All three members were given up, and the job failed.

**Cause.** Members were restarted into a store that did not answer.

**Fix.** [One judge of a node](../one-judge-of-a-node.md). A failed member waits for the store, for up to five minutes between two of its checkpoints.

**Its case was wrong at first.** The member gave `put` an option that does not exist, so it failed at once with or without the outage, and the case passed only if the pause came before the launcher had seen that.
With a plain put it passed 12 runs of 12, and its control, and showed the fault in 2 of 2 at f119590d.
