# For five minutes after a warning SIGTERM, `launch --respawn` restarted no rank

Rank: 3. Status: fixed. Tests: `cases.operator.no_respawn_after_warning`.

**Found by** a model testing the operator's tools.

**Cause.** Any end in that time was taken for obedience to the signal.

**Fix.** Only an exit, or a death by SIGTERM, is. The manual now says so.
