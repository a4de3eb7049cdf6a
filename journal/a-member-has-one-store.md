# A member has one store

The fix of [bug 2022](bugs/2022-replaced-member-runs-on-after-cut.md) fenced a replaced member by its restart count, which the store's view keeps. But a directory holds one store after another: each stage's, each requeue's, and each that resumes after all ranks have died. A new view knows no counts. So old members wrote into new stores ([2540](bugs/2540-old-member-writes-into-resumed-store.md), [2543](bugs/2543-old-member-writes-into-next-stage.md)), and shut out their members ([2660](bugs/2660-old-member-shuts-out-next-stages-member.md)).

Only the last of these options was built.

| Option | Verdict |
|---|---|
| Kill old members before the next store opens | A node that is cut off cannot be reached |
| Carry the counts into the next store | A stage may start empty, and a snapshot's counts are stale |
| Let counts rise across stores | The old member can write until its successor's first call, as in bug 2540 |
| Name the store in the member's variables | Chosen |

The roster already has the store's launch ID, and changes it in the same write that restarts all members. A guest keeps one launch's secret for life, and no other store accepts that. So one comparison in `attach` is enough, and the protocol is unchanged.

The comparison comes after a rank has answered, since a node may still see the record of a dead store. From then on the guest follows no other record. Before, it could change stores while it moved to its own node's rank.

Old members now fail at once while a resumed store loads. `launch` would restart each three times and announce that it gives it up, so it judges none during a load.

`drain`, `recover` and the commands that only report are the operator's, and are not fenced.
