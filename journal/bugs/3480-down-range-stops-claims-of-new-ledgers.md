# While one range is down, processes with `retry_for` can claim in hardly any new ledger

Rank: 2. Status: fixed. Tests: `cases.coordination.down_range_stops_claims_of_new_ledgers`, `recipes.SharedClaim`.

**Found by** a model testing the fixes for Zarr, the recipes and guests.

**How it showed.** One range of eight was paused. A guest with a `retry_for` of 600 s made 60 ledgers, and another opened 54 of them. Only 3 or 4 gave it a task in 15 s (3 of 3 runs).
If they were made before the outage, 29 did. At 1a94ae0c 36 did, and just before the fix of [bug 3165](3165-ledger-opened-in-outage-is-lost-to-reset.md) 33.

**Promise.** docs/api.md: a range that is down delays only its own calls.

**Cause** (read). `write_copies` in src/recipes/ledger_identity.cpp waits out `retry_for` for all 16 copies, though 8 are enough. The maker waits there before it notes the copies in the header.
So each first claim finds no note, goes there too, and waits as long.

**Fix.** Once 8 copies have answered, each of the two steps gives the rest only a call's usual 2 s. With fewer it waits out `retry_for`, as no claim is safe without them.
A claim that writes the copies also read seal 0, whose range may be down. It now reads its own page's seal, as retiring writes all before it erases a copy.

| Option | Why not |
|---|---|
| Stop at the eighth answer | A sound job would have 8 copies and not 16 |
| Write the copies with no `retry_for` | A claim would fail in a larger outage that its caller wants to wait out |

**Cost.** As with no `retry_for`, a ledger that was made in an outage lacks the copies of the range that was down.

**Test.** 4 of 54 ledgers gave a task before the fix. After it 27, 32 and 33 did, in two runs and one with `--control`.

**Lead** (read, not run). `run_all` does not ask whether to go on once a call has failed. If one copy is refused at once while another's range is down, the wait may remain.
