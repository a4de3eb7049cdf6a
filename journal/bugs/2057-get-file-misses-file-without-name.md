# `get_file` says that it has replaced a file, and leaves it as it was, if the file has no name

Rank: 1. Status: fixed. Tests: `cases.checkpoints.get_file_misses_file_without_name`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** A model that takes only a path is given a temporary file, or one in memory, as /dev/fd/N or /proc/self/fd/N. `put_file` saves it. `get_file` returns True, but the path still gives the old bytes, so the model restarts from them. The saved bytes go to a stray file such as "#1234 (deleted)".
Promise: checkpoints.h, and checkpoints.h ("Replaces the file at `path`"). Refusing the path would be right too.
With --control the file has a name.

**Cause** (read, and borne out by the stray file): replace_restart_file in src/api/restart_file.cpp follows links by their text. By proc(5), the text of one in /proc/PID/fd is a description, and need not be a path. Nothing checks that the last path is the file that `stat` found.

**Fix.** A path that leads through a link of /proc is refused, in every language. Writing in place was not chosen, as a death would then leave half a file. Comparing inodes would have missed [bug 2233](2233-get-file-misses-open-file-with-name.md).

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** None.
