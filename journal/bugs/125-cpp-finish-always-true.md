# In C++, `if (task.finish(...))` was true for every claim

Rank: 1. Status: fixed. Tests: `cases.languages.cpp_finish_is_true_for_every_claim`.

**Found** by a model testing the clients. So was `if (task.renew())` for a claim that had been taken over.

**Cause.** An `Expected<bool>` converted to whether the call had succeeded, not to its answer.

**Fix.** It is true only if the call succeeded and gave true. `ok()` still tells the two apart.

**Test.** The case fails on e3f1ec6 and passes now.
