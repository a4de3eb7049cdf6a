# A last copy cannot be read or saved while its rank has no memory

Rank: 2. Status: open. Tests: `sim.LastCopies.AreReadFromAReserveThatHasNoMemory`.

**Found by** seed 3×10^15+562, in the simulator only. 12 of 20,000 such seeds reach it.

**How it shows.** A range has only fillers left, and a reserve comes back with the older rows. The system gives that rank no more memory. The older keys stay `Unavailable` until it does, and a last snapshot that is due meanwhile cannot be made.

**Cause.** Rows travel only from the primary, which is a filler. The reserve must take the newer keys to become a holder.

**Not tried.** A fix needs a copy in the other direction, from a reserve to a filler that has room, or reads that two members answer together.
