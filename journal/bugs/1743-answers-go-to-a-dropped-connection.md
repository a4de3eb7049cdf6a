# Long after a firewall had reset a rank's connections, answers to it were lost on them

Rank: 3. Status: fixed. Test: `flow.Policy.NoMessageIsLostOnAConnectionThatThePeerHasLongReplaced`.

**Found by** seed 2×10^15+1065210. In an idle job, 5 s after all faults were healed, a small get ended `Unavailable`. Both of its attempts were answered, and each answer was lost at its last hop, whose connection to the caller broke.

**Cause.** We inferred this from the trace, which shows no handshakes. Only the caller's end of each connection had been reset, and it had dialed anew. The other end took that for two dials that had crossed,
as it had heard from the old connection within a second. It kept sending on that one, and never looked again.

**Fix.** Before it sends, a rank that has both connections asks again whether its own has been silent for a second. If so it says goodbye there, and the message waits for the peer's connection.
A message that is sent within that second can still be lost, as with any broken connection.
