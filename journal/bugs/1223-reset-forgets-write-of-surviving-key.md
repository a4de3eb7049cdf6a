# A reset that keeps a key still forgets its writes that are under way

Rank: 3. Status: fixed. Tests: `cases.fills.reset_forgets_write_of_surviving_key`.

**Found** by a model testing fills. A key had been written since the fill began, so `recover --reset-lost` kept it. An `add` to it was `Unknown` at that moment,
and its `settle` then ended `InvalidArgument`. The manual allows that only for a key that the reset has emptied. No answer is wrong, but the caller cannot learn whether its write happened.

**Cause.** `Origin::predates_reset` and `Writes::predates_reset` assume that every reset loses the range's records of writes. One that keeps keys also keeps the records.

**Fix.** The view records the last reset that lost the records (`RangeState::emptied`). Writes and guests' grants are compared with that.
