# After a reset, a ledger that is retired is Lost to workers that opened it since

Rank: 2. Status: fixed. Tests: `cases.coordination.retiring_after_reset_looks_like_erasure`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** After `recover --reset-lost`, a worker opens and finishes 100 ledgers, and older handles retire them. `progress` raises `Lost` for about 10, in 4 of 4 runs and 0 of 3 controls. It passes at 1a94ae0c. The promise: a retired ledger's progress can still be read.

**Cause.** New with the fix of bug 2195. The reset took the header, and the worker drew another ID. `LedgerPages::seal` then writes `state = shape_`, with the first ID, which `read_header_unless_erased` takes for an erasure.

**Fix.** Whoever opens a ledger after a reset takes its header, and so its ID, from a copy. See [ledger-keys](../ledger-keys.md).

**Test.** The case passes.

**Cost.** 24 more gets to make a ledger in a job that has had a reset.
