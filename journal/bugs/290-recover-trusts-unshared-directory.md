# `recover` trusted the notes of a directory that not all MPI ranks shared

Rank: 1. Status: fixed. Tests: `bootstrap.Start.LeavesTheFirstNoteOnlyIfAllRanksShareTheDirectory`.

**Found by** reading, while fixing [bug 169](169-restored-record-forgets-notes.md). It was not shown on real processes.

**Cause.** A start from a communicator works with a `HOLDFAST_DIR` that is local to each node, or set on only some ranks. A primary's note of
a thin list then goes where `recover` does not look, or nowhere, and [bug 41](041-recover-brings-back-erased-key.md) is back.

**Fix.** Each rank says whether it sees rank 0's meeting in its own directory. Rank 0 leaves the first note only if all do.

**Test.** It fails if rank 0 leaves the note on its own word.

**Cost.** In a start from a communicator that has a directory, each rank reads one more file.
