# After `put_fields` has returned, the process keeps the part's size in memory for good, also after close

Rank: 3. Status: fixed. Tests: `cases.memory.copy_of_part_is_never_given_back`.

**Found by** a model testing memory, at 1a94ae0c.

**How it showed.** A model under `ulimit -d` saves a part of 512 MiB, and then cannot allocate an array of that size, for which there was room before. Its resident size, which Slurm polls, stays up by as much. `put_file`, `get_file` and `start_put` use the same buffer.
Promise: docs/settings.md, and holdfast.h, "Memory beyond the budget", which lists no such item, and keeps freed memory "for a second".
With --control the part is saved by `put`, which makes no such copy.

**Cause** (read, and borne out by the control): ~PartBuffer in src/recipes/checkpoint_buffer.cpp keeps the mapping under MADV_FREE, with no limit of size or time. By madvise(2), such pages go only under memory pressure. They still count as resident, and against RLIMIT_DATA and RLIMIT_AS.

**Fix.** Only a buffer of up to 40 MiB is kept for the next part, and `holdfast.h` lists it.

**Test.** The case was expected to fail until the fix, and passes with it, also with `--control`.

**Cost.** The copy of a larger part goes into new pages each time. [On a virtual machine](../checkpoint-parts.md) that can take ten times as long. It was not timed again.
