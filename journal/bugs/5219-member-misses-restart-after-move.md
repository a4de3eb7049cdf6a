# A member did not restart if one of its nodes moved while another was lost and then returned

Rank: 2. Status: fixed. Tests: `batch.Dispatch.AMemberRestartsIfOneNodeHasMovedWhileAnotherWasLostAndReturns`.

**Found by** a model reading the launcher. It was not shown on real processes.

**How it showed.** By reading: the member's old attempt went on without the node that had moved.

**Cause.** The move was remembered for one round, in which the other lost node held the restart back.

**Fix.** The roster remembers it until the restart.
