# Reading one column of a checkpoint's field, 16 KB of 32 MB, moves the whole field over the network

Rank: 3. Status: fixed. Tests: `cases.checkpoints.slice_of_field_moves_whole_field`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: ensemble.h; checkpoints.h has get_field as "the same" as holdfast_get_array, of which ensemble.h says "Only the selected elements travel".
With --control the array is the part itself, and is read with `get`.

**Cause** (read, and borne out by the control): read_field_at in src/recipes/checkpoint_fields.cpp asks for one range, from the first selected element to the last, and cuts it in the reader.

**Fix.** The read names the runs of bytes that it wants within that range, and the holders cut them out, as for an array.

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** None.
