# In C, `put_array`, `erase_array` and a log's `append` end INTERRUPTED, though their write takes effect

Rank: 3. Status: fixed. Tests: `cases.arrays.interrupted_write_has_happened`, `recipes.Interrupted.EraseOfAnArray`, `recipes.Interrupted.Append`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: docs/api.md and the manual (a put or erase that fails after taking effect says UNKNOWN). holdfast.h says of a call with `retry_for`: "An interruption ends it sooner, as INTERRUPTED or UNKNOWN", and a plain write is INTERRUPTED only if it is known not to happen. docs/api.md allows that a write which was sent still happens after Ctrl-C; Python must raise KeyboardInterrupt there, but C has UNKNOWN.
The writer is a rank. The two others are paused for 0.4 s, and SIGALRM sets the flag that the option `interrupted` reads. With --control the writes are plain ones. Needs gcc and NumPy.

**Cause** (read): `SessionFlight::collect` (src/api/session_client.cpp) throws INTERRUPTED. `Client::run_all` (src/recipes/client.cpp) then drains the flight, and so learns that the write is OK or unknown, but rethrows the same status. `collect` in src/api/batch.cpp keeps the write's own result.

**Fix.** An interruption is a `CallFailed` like any other failure, so every cleanup sees it. `Client::run_all` makes it `Unknown` if a write that it began may have happened.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** None.
