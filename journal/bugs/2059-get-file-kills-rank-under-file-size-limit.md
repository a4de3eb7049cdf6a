# `get_file` of a field that is larger than `ulimit -f` kills the rank, and leaves a hidden file behind

Rank: 2. Status: fixed. Tests: `cases.checkpoints.get_file_kills_rank_under_file_size_limit`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** It takes a program in C, C++ or Fortran, as Python ignores the signal. All ranks of a model restore at once, so all die, and the store with them. A snapshot and a board under the same limit kill nobody.
Promise: holdfast.h ("The library never aborts"), checkpoints.h, and holdfast.h (FAILED: "The system refused something: a file").
With --control the limit is larger than the field.

**Cause** (shown by the signal): replace_restart_file in src/api/restart_file.cpp writes on the caller's thread, where setrlimit(2) raises SIGXFSZ. SharedMemory::create reads the limit first for that reason.

**Fix.** The limit is read before the draft is made. The call fails, and names both sizes.

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** None.
