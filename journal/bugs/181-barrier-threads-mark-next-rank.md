# More than 8 threads of a rank in one barrier marked the next rank as arrived

Rank: 1. Status: fixed. Tests: `cases.coordination.threads_in_barrier_mark_next_rank`.

**Found by** a model testing the clients.

**How it showed.** The barrier opened without that rank, and listed it.

**Cause.** Each thread found no mark and added one, which carried out of the rank's three bits.

**Fix.** A process makes the get and the add under a lock. The case failed on the old code.

**Cost, limits and options.** A conditional put would have made 20 ranks take turns.
