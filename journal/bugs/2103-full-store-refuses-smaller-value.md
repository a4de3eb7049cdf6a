# A full store refuses to replace a block by a smaller value

Rank: 3. Status: open. Tests: `cases.memory.full_store_refuses_smaller_value`.

**Found by** a model testing memory, at 1a94ae0c.

**How it showed.** Eight ranks are filled with blocks of 1 MiB, and then with small keys, until puts end Full. Blocks are then replaced by values of 100 KiB, which would free three quarters of their memory. The puts end Full.
Promise: the manual (in a full store, writes that take no more room succeed).

**Cause** (read): Writes::order in src/replication/writes.cpp takes the size of the old value from Writes::state_of, which for a coded block is the size of its head, a few hundred bytes. So the new value counts as growth, and gets no credit for the fragments that it frees. The control keeps whole copies.

**Fix.** A value that replaces a coded block needs no room if `price_of` says that its copies take no more than the block's fragments.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** None.

That rule let holders overfill (bug 2704). A value now needs no room only if it is no larger than one fragment, as a larger one does take more of each holder.

**Open** for its remainder, [bug 2903](2903-full-store-refuses-to-shrink-block.md), which has the test.
