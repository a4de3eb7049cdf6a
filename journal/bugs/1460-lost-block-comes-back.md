# A coded block that had been called `Lost` could be read again later

Rank: 1. Status: fixed. Tests: `sim.Rebuilding.ALostBlockDoesNotComeBackWithALateFragment`, `replication.MissedRow.*`.

Found by reasoning. It takes failures beyond the promises, and a keeper that the put had left out.

**Cause.** The keeper's denial was true only for that moment. Its fragment could still be on the way, from a paused coder or on a slow link.

**Fix.** A denial no longer counts. The primary asks the keeper to list the fragment or renounce it, and a keeper never stores what it has renounced.
One that is still pulling the fragment does neither, as it may yet save the block. This replaces the second asking of [1255](1255-old-denial-makes-block-lost.md).
