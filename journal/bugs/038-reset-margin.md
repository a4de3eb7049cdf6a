# A reset kept versions from repeating only by a margin, and used up the generations

Rank: 1. Status: fixed. Tests: `membership.View.ANewEraRepeatsNoVersionOfViewsThatWereGivenUp`, `membership.View.AResetCostsOneGenerationOnceItHasReached1024`.

**Found by** reading the journal's own list of limits.

**How it showed.** A reset skipped 1,024 generations. Views that no survivor saw could have used more, and after about 8,000 resets a
snapshot had a generation that its format refuses.

**Cause.** The margin stood in for knowledge that the survivors cannot have.

**Fix.** Only a recovery that begins an era gives up views, so a reset now takes the next generation, or
1,024 if that is more, by which the ensemble calls know that one has happened. An era has versions of its own: see
[versions-of-an-era.md](../versions-of-an-era.md). The tests state what the old rule could not meet: 3,000 generations given up, and one
generation for a reset.
