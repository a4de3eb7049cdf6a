# `run` never ends if its parent ignores SIGCHLD

Rank: 2. Status: fixed. Tests: `cases.launching.run_hangs_if_sigchld_is_ignored`.

**Found by** a model testing the operator's tools.

**How it showed.** Under `env --ignore-signal=CHLD`, as a daemon or a workflow manager starts its children, all ranks exited with 7 and `run` waited on, in 3 of 3 runs and not in the control. So a chain of jobs stops for good. The promise: `run` exits with the code of the first rank that failed. 1a94ae0c has the same code.

**Cause** (read, not proved by a fix). The disposition outlives `exec`, so the kernel reaps the ranks, and `waitid` in `tools/launcher/job.cpp` fails with `ECHILD`. Nothing restores the default action. `Process::wait` in `tools/system/process.cpp` takes that failure for the status 0, and `Process::exit_code` for a process that still runs, so the other commands that start processes need the same cure.

**Fix.** The command restores the default action for SIGCHLD as it starts, which covers every subcommand.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** Programs that it starts inherit the default too.
