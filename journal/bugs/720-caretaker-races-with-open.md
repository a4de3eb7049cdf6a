# A rank's caretaker read the store's options while `open` still wrote them

Rank: 3. Status: fixed. Tests: `api.Job.WaitsEndWithTheirQueueOrTask` and the chaos tests, under ThreadSanitizer.

**Found by** ThreadSanitizer in CI, in 20 tests. No wrong result was seen, as that thread does not use the value.

**Cause.** `open` started the thread, and only its caller then set the options. The code of e01a858 has the same order, and why no run showed it there was not traced.

**Fix.** `open_session` sets the options before it starts any thread.
