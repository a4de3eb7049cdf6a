# A rank's caretaker read the store's options while `open` still wrote them

Rank: 3. Status: fixed. Tests: `api.Job.WaitsEndWithTheirQueueOrTask` and the chaos tests, under ThreadSanitizer.

**Found by** ThreadSanitizer in CI, in 20 tests. No wrong result was seen, as that thread does not use the value.

**Cause.** `open` started the thread, and only its caller then set the options. The mistake was old, and showed only after the fixes of a day had changed what else the two threads do.

**Fix.** `open_session` sets the options before it starts any thread.
