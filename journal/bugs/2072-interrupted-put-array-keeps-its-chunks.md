# A large `put_array` that a signal interrupts leaves its chunks in the store for a minute

Rank: 3. Status: fixed. Tests: `cases.arrays.interrupted_put_array_keeps_its_chunks`, `recipes.Interrupted.PutOfAnArray`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: ensemble.h ("After any error you may repeat it as it is", docs/ensembles.md), ensemble.h (ensemble.h: a repeat sends only the rest, and `erase_array` frees the chunks).
The ranks are paused once most chunks are stored, and then SIGALRM's handler raises. With --control no signal comes, and the put ends as its time runs out. Needs NumPy.

**Cause** (read): `ChunkedPut::upload` (src/recipes/chunked_put.cpp) catches only `CallFailed`. The interruption is a `Failure`, so the upload is neither ended nor noted in `unfinished_uploads`. It stays open, as its writer is up, until `UploadSweep::kPatience` has passed.

**Fix.** That of bug 2071: the upload is now kept for the repeat, or ended.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** None.
