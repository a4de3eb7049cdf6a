# A put ends OK but stores an earlier put's bytes, if the two have the same size and XXH3-64

Rank: 1. Status: fixed. Tests: `cases.coding.put_stores_other_value_of_same_hash`, `guest.FailedPuts.OnlyTheSameBytesGetTheDigestOfAFailedTry`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** No node fails and no call gives an error. A guest puts two values of 8 MiB under two keys, on links where the first put takes over 0.4 s. Every rank then gets the first value from the second key. The values differ in eight bytes. They are built to collide: chance is most unlikely to give such a pair.
Promise: holdfast.h (values hold any bytes) and docs/guarantees.md (a get returns the latest acknowledged value).
With --control the second value differs in one more byte, so that the hashes differ.

**Cause** (read; the control shows that the hash decides): KeptBlocks::key_of in src/transfer/kept_blocks.cpp knows a block by size and digest alone. KeptBlocks::watch keeps a slow write's value that its receiver did not store, and BlockReceiver::begin goes on from it for any key and any caller. The receivers between ranks use the same class.

**Fix.** The upper half of a digest is now drawn by the value's maker, not computed. A repeated put gets its first try's digest from `FailedPuts`, by a keyed hash of its bytes. See [identity-by-likeness](../identity-by-likeness.md).
Since [uploads](../uploads.md), only guests do that. A rank compares the bytes themselves.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** A block that was offered and failed is hashed once more, and so is its repeat. Transfers check 32 bits of the hash, not 64.
