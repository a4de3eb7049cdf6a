# Two ranks pulled one block from each other for ever

Rank: 3. Status: fixed. Tests: `transfer.BlockEnds.ABlockWhoseSourceAnswersButNeverHasMoreIsGivenUp`.

The seed search found it in 1 of 200,000 seeds (320169147). Both had the same part of a block with no deadline, and each was the other's source. How they came to that was not traced.

**Cause.** Each answer to "are you still there?" counted as word from the source, so neither gave up.

**Fix.** Only a source that has more bytes counts as heard. The block is given up after 3.2 s, and is offered again if it is still needed.
