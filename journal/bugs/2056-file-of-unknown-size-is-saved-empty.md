# A file whose size the system gives as 0, though it has contents, is saved as 0 bytes with OK

Rank: 1. Status: open. Tests: `cases.checkpoints.file_of_unknown_size_is_saved_empty`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Files in /proc are such, as are those of some FUSE file systems. `get_file` then replaces a good file with an empty one. Both `put_file` and a path among the fields of `put_fields` do it.
Promise: checkpoints.h, and checkpoints.h ("Each add copies its data"). Refusing the file would be right too.
With --control the same bytes are in an ordinary file.

**Cause** (read): pack_restart_file in src/api/restart_file.cpp reads as many bytes as fstat gives, and never checks that the file ends there.
