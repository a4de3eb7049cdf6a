# A guest that is opened in a rank's forked child never gives back the memory of its values

Rank: 3. Status: fixed. Tests: `cases.memory.forked_guest_never_frees_memory`.

**Found by** a model testing memory, at 1a94ae0c.

**How it showed.** The child is a worker, as `multiprocessing` makes one. It attaches, reads 1 GiB in one batch, and drops the results. All of that stays with the process, however long it lives. Later calls use it again, so the process stays at its highest mark, and each worker of a pool does so for itself.
Promise: docs/settings.md and the list at the end of holdfast.h (freed memory is kept for a second: 40 MiB or the largest value; a guest's process holds up to 128 MiB of calls).
With --control the parent that forks is a guest, and not a rank.

**Cause** (read; the control shows that the parent's rank decides): the child inherits BlockPool::drains_ above 0 from its parent's BlockPool::Drain (src/rank/rank.cpp). BlockPool::take_back and release_idle in src/base/block_pool.cpp then leave all freeing to a rank's thread, which the child does not have.

**Fix.** A forked child's pools begin with no drain.

**Test.** The case was expected to fail until the fix, and passes with it, also with `--control`.

**Cost.** None.
