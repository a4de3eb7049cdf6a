# An ensemble that a member had submitted went on with an empty store when all its servers died

Rank: 1. Status: fixed. Tests: `cases.respawning.job_from_member_restarts_empty`.

**Found by** a model testing the operator's tools.

**Cause.** The servers inherited `HOLDFAST_MEMBER`, and so took `HOLDFAST_RESTARTS` for a member's count, not theirs.

**Fix.** `launch` and `run` do not pass a member's variables on to their ranks.
