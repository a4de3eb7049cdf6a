# An acknowledged large array was lost to a write that was conditional on the version before it

Rank: 1. Status: fixed. Tests: `cases.arrays.large_put_array_lost_to_conditional_write`, `recipes.LargeArray.ItIsNotLostToAWriteThatWasConditionalOnTheOldVersion`.

**Found by** a model testing the clients.

**How it showed.** An `erase_if` at the old version succeeded during a `put_array`, which also succeeded. The key was then absent. No fault was
needed.

**Cause.** A writer that lost its commit counted as having come just before the winner. A conditional winner proves that it did not.

**Fix.** A loser seals and commits again at the new version. It counts as overwritten only by another large array, as those are never conditional. The
unit test fails on the old code.

**Cost, limits and options.** A key that others keep rewriting can make a large put upload again, with no limit.
