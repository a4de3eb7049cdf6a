# Knowing a repeat

Five places took two values with one 64-bit hash for the same. Chance gives no such pair, but eight bytes of any value can be chosen to (bugs 2058 and 2190 to 2192).
Ledgers made the same mistake with names (2046, 2195). Only the options that say so were built.

## Blocks

Receivers keep the pieces of a failed call, and primaries its fragments, so that a slow link makes progress across repeats. Both find them by the value's digest.

| Option | Why not |
|---|---|
| A cryptographic digest of each block | Every put would pay for it |
| Verify a resumed block against its source | A hop has passed wrong pieces on by then, and stripes would need a second rule |
| The writer keeps each failed value, and compares bytes | It holds up to 64 MiB a put, and any bound on that lets two callers evict each other for ever |
| **A drawn name, which the writer gives again to the same bytes** | Chosen |

The digest keeps the checksum as its lower half, and the maker draws 31 bits above it: a counter from a random start. So no place that compares digests had to change, nor any message.
Values of one process differ for certain within 2^31 of each other. Values of two processes that were made to share size and checksum are confused with a chance of 2^-31, which their bytes cannot raise.
A stored value keeps its digest, as does its head, and an excerpt derives one from it, so repeated gets still go on.

`FailedPuts` knows the same bytes by a `SecretHash`: Poly1305 under a key that never leaves the process. Its bound holds for any values that were chosen without the key.
The recipes use it too, as their notes also stay in the process.

## Checkpoints

A put of the same bytes after an error may be the repeat, or the unchanged part of a second save. The call has no token, so the writer goes by what the model has done since.
A model must wait for all its puts before it saves a step again, so a newer save means a new put. So does a put of that part for another step.
With neither, it is the repeat, as the header says.

## Ledgers

An ID of the ledger in each key would settle everything, but a reset may take the header that has the ID, and the pages must then still be found.
So claims are tied to their slot by inherited bits, and handles to their ledger by an ID in the header.

The first build read the header for each page. That made it a hot key: 819 calls where `sim.Ensemble.ALedgerCostsLittleMoreThanAClaimAndAFinishAndHasNoHotKey` allows 100.
A handle then asked the last page that it knew to be its own. That was not enough: see [ledger-keys](ledger-keys.md).

## With a constant hash

`hash_of` and `RunningHash` were once made to give one constant. All 169 tests of the recipes passed, and 52 of the simulator's 58 on transfers, coding, excerpts and bursts.
Three of the six repeat a put, and the simulator did not yet have `FailedPuts`. The other three are bursts of hollow values, whose load sets each digest to the checksum; they were not traced further.
The tests of real processes were not run so.
