# Guests that poll got `Conflict` if one had exited, or its gateway had failed

Rank: 2. Status: fixed. Tests: `cases.ensemble.finished_guest_costs_last_step`, `cases.ensemble.lost_gateway_restarts_polling_model`, `cases.ensemble.paused_gateway_restarts_polling_model`.

**Found by** a model that tried to break the fix of [bug 191](191-rollback-with-halo-mixes.md), which had brought this.

**Cause.** A writer's look and a guest that seemed dead were enough for a restart, with no successor in sight.

**Fix.** Some other process must have looked too.
