# `run` exits with 0 if a rank is killed after the store has closed

Rank: 3. Status: fixed. Tests: `cases.launching.run_forgives_rank_killed_after_close`.

**Found by** a model testing the operator's tools.

**How it showed.** All ranks closed the store. Rank 0 went on, as if to write the results, and got SIGKILL 3 s later, as from a memory limit. `run` exited with 0, so `run ... && next` goes on without that work. It showed in 4 of 4 runs, one with `--respawn`, and at 1a94ae0c too, but not with SIGABRT. The promise: killed ranks count unless others *went on* to close the store. The rank is 3 because the wording of `run --help` allows it. `launch` counts such a rank.

**Cause** (read, not proved by a fix). `ExitCode` in `cli/run.cpp` asks only at the end whether the record says "finished", not whether it said so when the rank died.

**Fix.** A kill counts if, when `run` sees it, the record says that the store has closed with that rank in it.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** The record of a job of over 64 ranks lists only a sample. There a kill also counts if the others close before `run` sees it, which it does within 50 ms.
