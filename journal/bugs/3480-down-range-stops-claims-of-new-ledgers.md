# While one range is down, processes with `retry_for` can claim in hardly any new ledger

Rank: 2. Status: open. Tests: `cases.coordination.down_range_stops_claims_of_new_ledgers`.

**Found by** a model testing the fixes for Zarr, the recipes and guests.

**How it showed.** One range of eight was paused. A guest with a `retry_for` of 600 s made 60 ledgers, and another opened 54 of them. Only 3 or 4 gave it a task in 15 s (3 of 3 runs).
If they were made before the outage, 29 did. At 1a94ae0c 36 did, and just before the fix of [bug 3165](3165-ledger-opened-in-outage-is-lost-to-reset.md) 33.

**Promise.** docs/api.md: a range that is down delays only its own calls.

**Cause** (read). `write_copies` in src/recipes/ledger_identity.cpp waits out `retry_for` for all 16 copies, though 8 are enough. The maker waits there before it notes the copies in the header.
So each first claim finds no note, goes there too, and waits as long.
