# Members were given up while their store was still loading its snapshot

Rank: 2. Status: fixed. Tests: `cases.snapshots.members_given_up_during_restore`, `batch.Dispatch.MembersWaitForTheirStoreToLoadItsSnapshot`.

**Found by** a model testing the operator's tools.

**How it showed.** After a requeue on slow links, each member's calls ended `Unavailable` four times over.

**Cause.** Members started with the servers.

**Fix.** They start once the store serves. The case frees its links after 60 s at most, as it first waited for the fault.

**Cost.** None is known.
