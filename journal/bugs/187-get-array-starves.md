# `get_array` neither returned nor failed while the array kept being replaced

Rank: 2. Status: fixed. Tests: `cases.arrays.get_array_starves_beside_a_writer`, `recipes.LargeArray.AReaderThatIsAlwaysOvertakenEndsWithAnError`.

**Found by** a model testing the clients.

**How it showed.** A read that transposed 32 MiB took as long as a writer kept going.

**Cause.** Transposing made the read slower than a write, and it began again without a limit.

**Fix.** From its third try a read fetches all its chunks before it copies any. After 32 tries it is `Unavailable`. The unit test fails on the old
code.

**Cost, limits and options.** Such a read holds its chunks in memory.
