# Calls on keys that a filler lacks hold up a guest's other calls, and the rest of a batch of writes

Rank: 3. Status: fixed, and never released. Tests: `cases.fills.missing_keys_stall_a_guest`, `cases.fills.missing_keys_fail_a_batch_of_writes`, `sim.Fill.WritesOfMissingKeysHoldUpNoOtherCallOfTheirRank`.

**Found** by a model testing fills, after the fix of [1220](1220-missing-keys-fail-a-batch.md). Three ranges of ten had no holder up. Each figure is from one run.

| `Unavailable` answers | The ranges are down | They serve with fillers only |
|---|---|---|
| A guest's 10,000 gets | 2,942 | 5,176 |
| Its puts of a healthy key meanwhile | 0 of 138; the slowest took 0.02 s | 1 of 4; 1.56 s |
| A rank's 100,000 adds | 29,964 | 59,977 |

**Cause.** These calls wait for a holder, but look like calls in a queue. `Gateway::is_down` is false for them, so the guest gets no `GuestHeld` and keeps their share of its allowance. Repeats of one missing key did not show it.
The primary holds such a write for 0.1 s without a word, so that stays in its origin's window.

**Fix for gets.** The gateway says `GuestHeld` for every get in a range that has no holder. Its rank already bounds those that wait.

**Fix for writes.** The primary cancels such a write at once, so one without `retry_for` is `Unavailable` after one round trip. The 0.1 s was there to pace repeats, which the origin now does.
It keeps a cancelled write that has `retry_for` outside its window, until the range's next view or for 0.8 s, and then puts it at the end of the line. A guest gets `GuestHeld` for it, and its answer after that pause.
Before, 3,000 such writes shut out every later call to their range, as each repeat kept its age.

A guest's repeats still keep their age. If it has more of them than the range can order in 0.8 s, they delay its other calls to that range.
