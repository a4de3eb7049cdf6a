# `get_range` from the end of a small array gives bytes of the library's own head

Rank: 1. Status: fixed. Tests: `cases.arrays.range_from_end_of_array_gives_its_head`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: holdfast.h: a negative offset "counts from the end", and "a range is clipped to the value". `stat` gives the bytes of the elements as the size. Only docs/snapshot-format.md says that an array's value has a tail. For a larger array the same read is refused, as the test `cases.arrays.range_of_large_array_is_its_head` demands.
A read may be refused, or must give elements. With --control the same bytes are stored by `put`.

**Cause** (read): `ArrayHead::with` (src/recipes/array_head.cpp) puts the head behind the elements, and `translate` (src/api/translate.cpp) refuses a range only if the value names chunks.

**Fix.** A ranged get also fetches the value's last 128 bytes. If they are an array's head, the range is taken of the elements.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** 128 bytes more in each ranged get, or 256 from the end. Of a coded block it may ask one more keeper.
