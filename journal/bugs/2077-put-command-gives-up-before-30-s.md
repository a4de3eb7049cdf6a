# `holdfast put` exits with 4, "the write may have happened", after 26 s instead of 30

Rank: 3. Status: fixed. Tests: `cases.calls.put_command_gives_up_before_30_s`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** An outage that ends within the 30 s of P5 so leaves a script with a write that it cannot settle, as the ticket goes with the process. `holdfast erase` waits the whole time.
Promise: docs/command.md, "4 if a write's outcome is still unknown after 30 s".

**Cause** (read): cli/data_commands.cpp, put, counts 15 settles and no time; each ends after about 1.6 s. With HOLDFAST_RETRY_FOR in its environment it waits 16 times that long instead. The case pauses all ranks but the key's primary for 28 s. The control pauses them for 10 s.

**Fix.** It settles until 30 s have passed, however many tries that takes.

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** None.
