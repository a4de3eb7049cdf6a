# A loop of `get_array` grew by 2 MiB a round

Rank: 2. Status: fixed. Tests: `cases.languages.get_array_grows_heap`.

**Found by** a model reviewing the clients. It needs results of 4 to 32 MiB, in a program that has freed one larger array.

**Cause.** Results were aligned to 2 MiB. To align a block, glibc asks for more than its size, so it could not reuse a freed one, and small objects then pinned that.

**Fix.** Plain `malloc`, with huge pages for the aligned part inside, as NumPy does. Over 300 rounds the process went from 141 to 127 MiB, where it had gone from 299 to 829.
