# `get_file` to /dev/fd/N leaves that path as it was, also if the file has a name

Rank: 1. Status: fixed. Tests: `cases.checkpoints.get_file_misses_open_file_with_name`.

**Found by** a model fixing bug 2057.

**Cause.** The rename gave the name to a new file, and the descriptor kept the old one.

**Fix.** As for bug 2057, the path is refused.

**Test.** The case shows the fault at 1a94ae0c, and now passes.

**Cost.** None.
