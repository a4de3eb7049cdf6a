# The chunks of large arrays were left for good in five ways

Rank: 3. Status: fixed. Tests: `cases.arrays.refused_commit_leaks_chunks`, `cases.arrays.del_succeeds_but_keeps_chunks`, `recipes.LargeArray.APutThatIsRefusedAtAnyWriteLeavesNothing`, `recipes.LargeArray.TheChunksOfAWriterThatDiesAtItsFirstCommitAreFreed`, `recipes.LargeArray.ARestoreIntoASmallerJobFreesTheUploadsOfRanksThatItLacks`, `cases.arrays.plain_erase_keeps_chunks`, `cases.arrays.death_before_commit_keeps_chunks`, `cases.arrays.closing_ranks_free_no_replaced_arrays`, `recipes.LargeArray.FreeingWhatPlainWritesReplacedCostsASuspendedWriterNothing`.

**Found by** a model testing the ensemble calls.

**How it showed.** An empty store held whole arrays after a commit that ended `Full`, and after an erase during an outage. The manual listed three
more ways.

**Cause.** The commit was outside the code that gives an upload up, an erase hid a failure to free, and a sealed upload was never given up while the
key kept its version.

**First fix.** A commit that fails for certain frees its chunks, with no need for room. An erase that cannot free them ends `Unknown`. A dead writer's
sealed upload on an absent key is made void. After a restore, one rank looks at the notes of ranks that the job lacks. The unit tests fail on the old
code.

For a plain `put` or `erase`, each rank's caretaker goes round the keys of the ranges that it leads, and frees what the lists of uploads among them no longer need. It gives up no writer.
It goes by the tables alone, so no failover or restore makes it forget. Having the primary report what a write replaced would slow every plain write, and the report would die with the primary.

**Cost.** Every 6 s a rank walks up to 131,072 of its keys, 1,024 at a time, and makes two gets for each large array among them. Plain calls make no further round trip. An idle rank of four that held a million keys used 62 ms of
processor time in 18 s, against 47 ms (one run). Under pauses and a restart, 924 mixed plain and array writes lost nothing, and left exactly the live arrays' bytes.

**What that left.** If a writer died in the round trip before a commit that replaces a value, its chunks stayed, as nothing could fence the commit. A rank that waited in `close` freed nothing.

**Fix.** A guarded put fences the commit, and one sweep frees all garbage, also during `close` ([freeing-chunks.md](../freeing-chunks.md)).
