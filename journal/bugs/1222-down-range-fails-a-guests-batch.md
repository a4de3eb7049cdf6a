# Calls for a range that is down make the rest of a guest's batch fail

Rank: 3. Status: fixed. Tests: `cases.fills.down_range_fails_a_guests_batch`.

**Found** by a model testing fills, in the control for [1220](1220-missing-keys-fail-a-batch.md). It is also in b9d89b05.
With three ranges of ten down, a `get_many` of 100,000 keys gave 29,964 `Unavailable` on a rank and 90,211 on a guest. A batch of adds gave the same.

**Cause.** A rank lets at most 2,048 calls wait for ranges that are down. `Gateway::on_call` holds a guest's calls before they reach that bound,
and limits only their bytes. They take all the places of the guest's batch.

**Fix.** The calls that the gateway holds for one guest have the same bound, unless they have `retry_for`.
