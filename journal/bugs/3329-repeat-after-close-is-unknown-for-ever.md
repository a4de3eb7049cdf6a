# After `close`, the repeat of an `append` or a `finish` that ended `Unknown` ends `Unknown` every time

Rank: 3. Status: fixed. Tests: `cases.coordination.repeat_after_close_is_unknown_for_ever`.

**Found by** a model testing the clients in C and C++.

**How it showed.** In a load under faults, one thread repeated an append until it would get an answer, and the main thread closed the store. The thread spun for good, and the rank never ended. In the case a guest's `append` and `finish` ended `Unknown` while the ranks were paused, and so did every repeat after `close` (3 of 3 runs; 0 of 1 if a repeat had succeeded before). At 1a94ae0c they end `Closed`.

**Promise.** holdfast.h: once the store has closed, calls end `Closed`.

**Cause.** In `Client::has_happened`, the settle throws `Closed` from `Session::Work`, and `throw_after_write` turns that into `Unknown`. The fate is kept, so the next repeat does the same. A settle that is answered `Closed`, just below, is passed on as that.

**Fix.** A settle that cannot begin because the store has closed ends the repeat `Closed`. The first try's fate stays unknown.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** None.
