# A slow put with `retry_for` was sent to every holder again each 3.2 s

Rank: 3. Status: fixed. Tests: `sim.BlockBursts.APutThatIsOfferedAgainDoesNotSendItsValueAgain`.

A trace of a burst showed holders pulling one value under two or three names at once.

**Cause.** The origin forgot a block's name once the primary had all of it. When it offered the write again after its backstop, the value had a new name, so the primary and then each follower pulled it anew.

**Fix.** The origin holds the name until the write ends.
