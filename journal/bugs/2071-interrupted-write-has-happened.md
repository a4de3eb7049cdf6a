# In C, `put_array`, `erase_array` and a log's `append` end INTERRUPTED, though their write takes effect

Rank: 3. Status: open. Tests: `cases.arrays.interrupted_write_has_happened`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: docs/api.md and the manual (a put or erase that fails after taking effect says UNKNOWN). holdfast.h says of a call with `retry_for`: "An interruption ends it sooner, as INTERRUPTED or UNKNOWN", and a plain write is INTERRUPTED only if it is known not to happen. docs/api.md allows that a write which was sent still happens after Ctrl-C; Python must raise KeyboardInterrupt there, but C has UNKNOWN.
The writer is a rank. The two others are paused for 0.4 s, and SIGALRM sets the flag that the option `interrupted` reads. With --control the writes are plain ones. Needs gcc and NumPy.

**Cause** (read): `SessionFlight::collect` (src/api/session_client.cpp) throws INTERRUPTED. `Client::run_all` (src/recipes/client.cpp) then drains the flight, and so learns that the write is OK or unknown, but rethrows the same status. `collect` in src/api/batch.cpp keeps the write's own result.
