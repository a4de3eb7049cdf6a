# After a forced recovery or a restore, a version could be given out again

Rank: 1. Status: fixed. Tests: `membership.View.ANewEraRepeatsNoVersionOfViewsThatWereGivenUp`, `cases.snapshots.restore_repeats_versions`.

**Found by** comparing the manual with the brief: the manual had been changed to allow it.

**How it showed.** A job saved a snapshot and wrote a key. Two restores of that snapshot each gave their first write of the key the same
version, so a `put_if` that was meant for one value replaced another.

**Cause.** A version was the range's generation and sequence, and both go back to where the surviving state left them.

**Fix.** Each restore and each era adds a random offset to its sequences. [versions-of-an-era.md](../versions-of-an-era.md) has the options,
and why no rule can do without chance. The case failed before and passes now.

**Cost.** Up to 5 more bytes for each key that is written after a restore or such a recovery.
