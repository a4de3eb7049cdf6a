# Busy guests never obeyed a request to move, and their writes ended `Unknown` in a calm job

Rank: 3. Status: fixed. Tests: `cases.guests.busy_guests_never_move`.

**Found by** a model testing the core, with 36 guests that each kept 64 puts in flight. It is the rest of [bug 709](709-guests-evict-each-other.md).

**Cause.** A guest moves when none of its writes is under way, but it went on sending new ones. Its rank dropped it once the spare places had run out.

**Fix.** Once it is asked to move, new writes wait in the guest. They do not wait behind a write with `retry_for`, which is settled if the guest is dropped, or one that is held for a range that does not serve.

**Test.** 640 of 985,763 puts ended `Unknown` before the fix, and none of 2.2 million in two runs after it.

**Cost.** For each move, new writes and the calls behind them wait for the writes under way. That is a round trip, or up to a call's deadline if a range fails just then.
