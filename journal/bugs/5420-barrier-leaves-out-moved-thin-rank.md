# One pause on another node made a barrier leave out a healthy thin rank

Rank: 3. Status: fixed. Tests: `cases.thin.barrier_leaves_out_moved_thin_rank`.

**Found by** a model testing thin ranks.

**How it showed.** Its node had been drained, so a storer elsewhere was its host. That one paused for 2 s.

**Cause.** When a host was down, `present_state` judged the rank by its own node's storers, which were gone. So it was down at once.

**Fix.** A host of another node says nothing about the rank. It has the usual 3 s to be claimed.

**Test.** The case passes with the fix.
