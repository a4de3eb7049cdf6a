# Another local user who listens on a dead rank's old port is admitted to the job as a guest

Rank: 2. Status: fixed. Tests: `cases.guards.dead_ranks_port_opens_job_to_other_user`, `runtime.Hello.IsGoodOnlyForTheConnectionThatItWasMadeFor`.

**Found by** a model testing the guards against other users, at 1a94ae0c.

**How it showed.** A guest keeps the list of ranks that it read when it attached. When its gateway goes, it dials one of those at random, which may have died since. The listener there passes the three messages of the handshake on to a live rank, unchanged, and then keeps that connection for itself. It never has the secret, and needs no privilege and no place on the path between two ranks. To show that it is admitted, it gets one key.
Promise: docs/startup.md (every connection proves the secret) and docs/startup.md (guests must be the job's user's).
With --control the listener has a port that the job never had. In both it first greets a rank by itself, which must fail.

**Cause**: Handshake::sign in src/runtime/handshake.cpp covers neither end's address, and nothing after the proof depends on the secret. JobSearch::dial says hello to kAnyone, so any rank accepts it.

**Fix.** The signed hello names both ends of its connection, and the listener compares them with its own socket ([strangers](../strangers.md)). A search dials the listed member. The case and its control exit with 0.

**Cost.** A new protocol tag, and greetings of 120 bytes instead of 76. A forwarded port no longer reaches a rank.
