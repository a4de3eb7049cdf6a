# A rewrite waited for ever for keepers that had begun to leave

Rank: 2. Status: fixed, and never on by default. Test: `KeeperRaces.LeaversStoreNoNewFragmentAndNoPutWaitsForThem`.

**Found** by one of 10,000 coded seeds, in which two ranks had not left after two minutes.

**Cause.** A keeper that is leaving pulls a fragment that it is offered, but stores none. Each pull told the coder that the keeper was at work, so a stripe that was already safe went on waiting,
and a rewrite has no deadline. The leavers waited for that rewrite.

**Fix.** A coder neither sends to nor waits for a keeper that is leaving, by the rule that also leaves it out of a block's safety.

**Cost.** None.
