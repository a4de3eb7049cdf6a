# A checkpoint writer that is one step ahead gets Full, though the store has room for four more steps

Rank: 3. Status: fixed. Tests: `cases.memory.coded_writer_gets_full_with_room_to_spare`.

**Found by** a model testing memory, at 1a94ae0c.

**How it showed.** Sixteen ranks save steps of 16 parts of 4 MiB, and keep two. The store holds over six such steps. With two whole steps stored, rank 0 puts its part of the third, and then that of the fourth, which waits and ends Full.
Promise: checkpoints.h and docs/checkpoints.md (a writer that runs ahead gets Full only so as not to take the room that slower writers need), and docs/api.md (Full means that the memory budget is used up).

**Cause** (read): has_room_to_run_ahead in src/recipes/checkpoint_room.cpp takes a step's memory as its bytes times the number of whole copies, 4. Coded 10+6 it takes 1.6 times its bytes. The control keeps whole copies, with budgets that hold as many steps.

**Fix.** A step is priced by `price_of`, with the code of the ranks that are up.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** None.
