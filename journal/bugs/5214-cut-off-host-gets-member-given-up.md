# A member on a host that was cut off was given up beside a spare

Rank: 2. Status: fixed. Tests: `cases.members.cut_off_host_gets_its_member_given_up`, `batch.WatchedMembers.AFailureOnANodeThatTheStoreDoesNotHearWaitsAndDoesNotCount`.

**Found by** a model testing `launch` as a lab would use it.

**How it showed.** A host lost the network and kept the file system. Its member failed four times before the host counted as lost.

**Cause.** An exit code counted once the node had reported since, whatever the store said of its rank.

**Fix.** [One judge of a node](../one-judge-of-a-node.md): it is sound only if it reports and its rank is heard. Any other failure waits, and does not count.
