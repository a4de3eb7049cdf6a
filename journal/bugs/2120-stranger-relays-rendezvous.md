# A stranger who had the rendezvous port before rank 0 was admitted to the start

Rank: 2. Status: fixed. Tests: `cases.guards.rendezvous_port_opens_start_to_stranger`.

**Found by** a model reading the first draft of the fix for bug 2079, which signed only the dialed address.

**How it showed.** The stranger takes a waiting rank's hello, closes its listener, and passes the handshake on once rank 0 has the port. At 1a94ae0c the rank sent its proof.

**Cause.** A rendezvous is dialed for whoever listens, and nothing tied the proof to one connection.

**Fix.** Such a hello is good only from the source address and port that it names ([strangers](../strangers.md)).

**Cost.** The rendezvous cannot be reached through a forwarded port.
