# In C++, a `break` and a second loop over a cursor dropped keys

Rank: 1. Status: fixed. Tests: `cases.languages.cpp_second_loop_drops_keys`, `api.Boundary.LoopsAndPagesOfOneCursorListEachKeyOnce`.

**Found** by a model following up leads. 300 of 5,000 keys were listed.

**Cause.** The iterator held the page, and each loop fetched a new one.

**Fix.** The cursor holds the rest of the page, and knows whether its first key has been seen. Without that, the key at each `break` would come twice. `next()`
after a loop returns the rest too.

**Test.** The case fails on e3f1ec6 and passes now.
