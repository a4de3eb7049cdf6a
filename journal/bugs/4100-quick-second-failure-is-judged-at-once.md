# A member that failed again within a round was judged before its nodes had reported

Rank: 3. Status: fixed. Tests: `cases.members.failing_member_idles_the_guide`.

**Found by** a model testing [watched members](../watched-members.md).

**How it showed.** A member had its four failures in 3 s. A node's loss just after a restart could have counted as the member's own failure.

**Cause.** The supervisor counted the rounds since a member's failure, and set that back only in a round in which the next attempt still ran.

**Fix.** It counts them for each attempt.
