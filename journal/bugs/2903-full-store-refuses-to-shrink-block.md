# A full store refuses to replace a block by a value of an eighth of its size

Rank: 3. Status: open. Tests: `cases.memory.full_store_refuses_to_shrink_block`.

**Found by** a model testing the core under a recorded load.

**How it showed.** Sixteen ranks were filled with blocks of 1 MiB. A put of 120 KiB over one ended `Full` in 3 of 3 runs, and at 1a94ae0c, though its copies take 30% of what it frees.
In both controls a larger value, of 140 KiB, was stored. The manual says that a full store takes writes that need no more room.

**Cause** (read). This is what the fix of bug 2704 has left of bug 2103. `Writes::replaces_dearer_block` admits only a value that is no larger than one fragment.
Coding the new value, or storing it with fewer copies, would take less of every rank.
