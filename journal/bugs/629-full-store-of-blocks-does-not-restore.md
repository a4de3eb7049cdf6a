# The snapshot of a full store of large values did not restore with the same settings

Rank: 2. Status: fixed. Tests: `cases.snapshots.full_store_of_blocks_does_not_restore`.

**Found by** a model testing the operator's tools. e3f1ec6 has it too.

**How it showed.** Five ranks with 128 MiB each took 32 MiB values until they were full. Half or more of the restores ended with "the snapshot does not fit".

**Cause.** A primary knows its followers' room from their last answers, so each of a rank's ranges may give the same room to one value. One rank held 128 MiB against a limit of 102. A restore allowed only a quarter more than the limit.

**Fix.** It allows one of the largest values for each range of the rank, if that is more.

**Cost.** Such a restore can take a rank over its budget, as far as the writes did. Each write compares one more number.
