# After 512 runs of a chain, a Zarr array's unwritten chunks are `Lost`

Rank: 3. Status: fixed. Tests: `cases.zarr.long_chain_passes_for_reset`.

**Found by** a model testing the operator's tools, at a9ccf916.

**How it showed.** With no fault and no reset, a live job could not read an array after 520 restores, in 2 of 2 runs. After 500 it could, in 2 of 2. The promise: an absent chunk reads as the fill value unless `recover --reset-lost` was run.

**Cause** (read, not proved by a fix). Each run raises the generation by at least 2, and `Crew` takes `kLeastGenerationOfReset`, 1,024, for proof of a reset. Bug 2231 names that cost only for a range whose holders changed 1,024 times.

**Fix.** That of [bug 2231](2231-chunk-lost-to-reset-reads-as-fill-value.md): a snapshot says what its last reset was, or that it had none. The case passes, also with `--control`.
