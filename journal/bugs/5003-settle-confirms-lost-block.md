# `settle` confirmed a put whose block was unsafe or lost

Rank: 1. Status: fixed. Tests: `sim.ASettle.DoesNotConfirmABlockThatIsLost`, and the seed search's check of answers, which now covers settles.

**Found by** a model reading the code, as U2.

**Cause.** The answer to a put is held until its block is safe. A settle was excused from that if the block could not be rewritten, and got the put's own answer, which callers take for an acknowledgement.

**Fix.** It gets `Unknown` there. The write has happened, so "cancelled" would be wrong too. The origin asks again until the block is repaired or replaced; without that, the fix caused [bug 5008](5008-ticket-of-block-never-settles.md).
