# Another user gets a job to put that user's files into its snapshot, and destroys it

Rank: 2. Status: fixed. Tests: `cases.snapshots.other_user_owns_blocks_of_snapshot`.

**Found by** a model testing snapshots, in release 0.7.0.

**How it showed.** The other user copied a snapshot into a folder beside it. The next save linked the copy's packs, which that user then emptied.

**Cause.** The launch ID, which anyone who can read a snapshot can copy, was taken as proof.

**Fix.** A base must have the owner of the save's own folder. So must each new link, and nobody may write it who may not write that folder. See [the decision](../saves-trust-no-name.md).
