# Ranks got the input that the batch script had already read

Rank: 1. Status: fixed. Tests: `cases.launching.ranks_reread_scripts_input`.

**Found by** a model testing `launch`.

**How it showed.** After `read` in the script, ranks and members still began at the first line.

**Cause.** The file was opened again, which loses its position.

**Fix.** A small rest is copied from that position. For a large one, each task seeks to it.
