# A restart with a cut-off machine's address declared that machine's other ranks gone

Rank: 1. Status: fixed. Tests: `cases.respawning.same_address_declares_neighbour_gone`.

**Found by** a model testing copies and fragments.

**How it showed.** A key's three holders were cut off. Their nodes' other ranks restarted on spares with the old names and addresses, and the key became `Lost`.

**Cause.** `has_exited` took a port that it could bind for proof, and `ExitReports` told the council.

**Fix.** That of bug 2008 ([proof-of-exit](../proof-of-exit.md)). The case's first form gave the spares new node names, and did not fail at 1a94ae0c: a rank checks only those of its own node.
