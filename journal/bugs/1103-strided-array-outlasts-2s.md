# Python's `put` of an array that is not in C order took over 2 s

Rank: 3. Status: fixed. Tests: `users.conversions`.

**Found by** a model reviewing the clients. With the other ranks paused, a put of 62 MiB took 2.55 to 2.82 s.

**Cause.** Python's buffer helpers packed it an element at a time, with the GIL held, before the deadline began.

**Fix.** NumPy packs it by tiles, and the time counts against the deadline ([strided-values.md](../strided-values.md)).
