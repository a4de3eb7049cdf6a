# Ranks silently got no input if that was a file on the batch node's own disk

Rank: 3. Status: fixed. Tests: `cases.launching.local_input_file_is_dropped`.

**Found by** a model that tried to break the fix of bug 748.

**Cause.** A file with a name was passed by its path, and a task that could not open that gave its rank an empty input.

**Fix.** `launch` copies a file of up to 16 MiB to its noticeboard, as it does a here-document. A task that cannot open the input says so.

**Cost.** Ranks do not see later changes to such a file. A larger one must still be where all nodes can read it.
