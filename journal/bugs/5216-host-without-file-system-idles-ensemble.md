# A host that lost the file system idled the whole ensemble

Rank: 2. Status: fixed. Tests: `cases.members.host_without_file_system_idles_ensemble`, `cases.members.host_without_file_system_or_spare_idles`, `batch.Dispatch.ANodeIsMuteOnlyForTheRoundsInWhichMostOthersReport`.

**Found by** a model testing `launch` as a lab would use it.

**How it showed.** The host's member failed, and could not say so. It stayed "running" beside an idle spare, and the others waited for its keys until the time limit.

**Cause.** A node was never lost while its rank answered.

**Fix.** [One judge of a node](../one-judge-of-a-node.md). A node that has not reported for `--lost-after`, while most others do, is drained through the store. If the store has too few nodes for that, the member is given up. Servers are also told to stop through the store, as this one sees no note.
