# The chunks of large arrays were left for good in five ways

Rank: 3. Status: partly fixed. Tests: `cases.ensemble.refused_commit_leaks_chunks`, `cases.ensemble.del_succeeds_but_keeps_chunks`, `recipes.LargeArray.APutThatIsRefusedAtAnyWriteLeavesNothing`, `recipes.LargeArray.TheChunksOfAWriterThatDiesAtItsFirstCommitAreFreed`, `recipes.LargeArray.ARestoreIntoASmallerJobFreesTheUploadsOfRanksThatItLacks`, `cases.ensemble.plain_erase_keeps_chunks`.

**Found by** a model testing the ensemble calls.

**How it showed.** An empty store held whole arrays after a commit that ended `Full`, and after an erase during an outage. The manual listed three
more ways.

**Cause.** The commit was outside the code that gives an upload up, an erase hid a failure to free, and a sealed upload was never given up while the
key kept its version.

**Fix.** A commit that fails for certain frees its chunks, with no need for room. An erase that cannot free them ends `Unknown`. A dead writer's
sealed upload on an absent key is made void. After a restore, one rank looks at the notes of ranks that the job lacks. The unit tests fail on the old
code.

**Cost, limits and options.** **Still open:** chunks stay until the key's next write as an array after a plain `put` or `erase`, and after a death
just before a commit that replaces a value. The first needs the core to report what a write replaced, or a scan of the job. The second needs a fence
for a commit that may still be on its way; raising the key's version would do it, but would fail users' conditional writes.

**Tried and left out.** Each rank walked the keys that it leads every 6 s, and freed the chunks of arrays that a plain write had replaced. Its unit tests passed, and reading found no race with readers, writers or
copied heads, as it frees only what any next writer would. It was never run on real processes. It also costs every job that walk, and two gets for each large array, every 6 s.
