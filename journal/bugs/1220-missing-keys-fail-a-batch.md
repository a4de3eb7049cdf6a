# Gets of keys that a filler lacks made the rest of their batch fail

Rank: 3. Status: fixed, and never released. Tests: `cases.fills.missing_keys_fail_a_batch`.

**Found** by a model testing fills. One range of ten had lost its last holders during a fill. A `get_many` of 100,000 keys then gave 63,229 `Unavailable`,
though that range had about a tenth of them. The manual says that only a down range's own calls wait.

**Cause.** A blocking batch keeps a bounded number of calls under way, so at most 2,048 may wait for ranges that are down. A range with only fillers counts as serving,
so the gets that its primary refused were not counted. They took all the places until the deadline.

**Fix.** A read that is refused by a range with no holder counts against the same bound.
With three such ranges of ten, the batch now gives 29,845 `Unavailable`. Writes and guests are [1224](1224-missing-keys-hold-up-other-calls.md).
