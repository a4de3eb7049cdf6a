# A snapshot could lack a block, if its range's former primary was catching up while that block was rewritten

Rank: 1. Status: fixed. Tests: `replication.CutsTest.ALearnerKeepsARowWhoseOverwriteItHasMissedWhenThatIsRewritten`.

**Found by** a model reading the fix of [bug 3763](3763-short-freezes-starve-snapshot.md), which caused it. It was in no release.

**How it shows.** The owner of a cut is suspended, and its successor overwrites a block. The owner returns as a learner. Before the copy reaches that key, the log brings a rewrite of the new block.
The owner's file then lacks the key, and the save succeeds.

**Cause.** Cuts ignored rewrites, as those keep a row's version. That holds only for a rank that has had every write.

**Fix.** A rewrite is treated like a row of a copy, which compares the versions.
