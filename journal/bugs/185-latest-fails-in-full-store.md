# In a full store a guest's `latest` ended `Full`

Rank: 3. Status: fixed. Tests: `cases.checkpoints.guest_cannot_read_latest_in_full_store`.

**Found by** a model testing the clients.

**How it showed.** The guest could not find the step to read.

**Cause.** Its ticket needed a new key.

**Fix.** A look that finds no room goes without a ticket. The case failed on the old code.

**Cost, limits and options.** Such a look is invisible to the other writers, like a reader's.
