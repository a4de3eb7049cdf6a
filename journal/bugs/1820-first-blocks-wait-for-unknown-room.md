# The first blocks of a range waited for each other, though there was room for all

Rank: 3. Status: fixed. Tests: `sim.FirstBlocks.DoNotWaitForEachOtherBeforeTheFollowersHaveToldTheirRoom`.

In a simulated burst of 8 MiB blocks, two of 16 writers sent nothing for the first 0.6 and 1.1 s, and so ended last.

**Cause.** A primary takes its followers for full until they have answered a round, and a block's write begins none before its bytes are in place. A full range moves only two such blocks at once.

**Fix.** The first block asks for a round, and waiting blocks are looked at again when the limit grows.
