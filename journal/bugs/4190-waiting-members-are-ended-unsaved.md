# Members that waited for one whose node was lost were ended, and their work was not saved

Rank: 1. Status: fixed. Tests: `cases.members.waiting_members_are_ended_unsaved`.

**Found by** a model testing [watched members](../watched-members.md). It was in no release.

**How it showed.** A node was lost with no spare, so its member was given up. `--hung-after` ended the others, and the job exited with 1 and no snapshot.
Without that option, it would have been saved before its time limit.

**Cause.** `launch` saved such a store only if a member had been given up for its own failures.

**Fix.** It also saves once it has ended members that waited.
