# Calls on keys that a filler lacks hold up a guest's other calls, and the rest of a batch of writes

Rank: 3. Status: partly fixed. Tests: `cases.fills.missing_keys_stall_a_guest`; the writes have none.

**Found** by a model testing fills, after the fix of [1220](1220-missing-keys-fail-a-batch.md). Three ranges of ten had no holder up. Each figure is from one run.

| `Unavailable` answers | The ranges are down | They serve with fillers only |
|---|---|---|
| A guest's 10,000 gets | 2,942 | 5,176 |
| Its puts of a healthy key meanwhile | 0 of 138; the slowest took 0.02 s | 1 of 4; 1.56 s |
| A rank's 100,000 adds | 29,964 | 59,977 |

**Likely cause,** from reading the code. These calls wait for a holder, but look like calls in a queue. `Gateway::is_down` is false for them, so the guest gets no `GuestHeld` and keeps their share of its allowance. Repeats of one missing key did not show it.
The primary holds such a write for 0.1 s without a word, so that stays in its origin's window.

**Fix for gets.** The gateway says `GuestHeld` for every get in a range that has no holder. Its rank already bounds those that wait.

**Left.** Writes that need a missing key still take a batch's places. The primary should say that the key is missing, and origins should then count the write among those that await a range.
