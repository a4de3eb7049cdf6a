# `erase_array` returned version 0

Rank: 3. Status: fixed. Tests: `recipes.LargeArray.AnEraseGivesItsVersion`, `users.calls`.

**Found by** a model reviewing the clients. Its contract is that of `erase`, which returns the version of the erase.

**Cause.** It shared its code with the erase of many arrays, which only counts.

**Fix.** It returns the outcome of its one write.
