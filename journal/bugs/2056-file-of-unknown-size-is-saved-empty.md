# A file whose size the system gives as 0, though it has contents, is saved as 0 bytes with OK

Rank: 1. Status: fixed. Tests: `cases.checkpoints.file_of_unknown_size_is_saved_empty`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Files in /proc are such, as are those of some FUSE file systems. `get_file` then replaces a good file with an empty one. Both `put_file` and a path among the fields of `put_fields` do it.
Promise: checkpoints.h, and checkpoints.h ("Each add copies its data"). Refusing the file would be right too.
With --control the same bytes are in an ordinary file.

**Cause** (read): pack_restart_file in src/api/restart_file.cpp reads as many bytes as fstat gives, and never checks that the file ends there.

**Fix.** After the stated size, one more read must find the end. A file that is longer or shorter than stated, and has not changed, is refused for that reason. So a file of /sys is no longer said to have changed. The check is in the C API, and serves every language.

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** One system call for each file.
