# A guest's snapshot hangs if its gateway is cut off

Rank: 2. Status: fixed. Tests: `cases.guests.snapshot_hangs_on_cut_off_gateway`.

**Found by** a model testing the clients and connectors.

**How it showed.** A guest reached every rank, and its gateway was cut off from the other five, which served on. Its snapshot of one key had not ended after 25 s (3 of 3 runs; 0 of 2 if the guest first got a key).
It also shows at 1a94ae0c. The manual says that a snapshot begins again if a rank fails, and that a guest then moves.

**Cause.** As in [bug 2926](2926-guest-believes-cut-off-gateway.md): `needs_job` counts only operations up to `kScan`, and those of a snapshot come later.

**Fix.** A guest also seeks another gateway for exports, usage, cuts and a snapshot's parts, which need the ranges' primaries as calls on keys do.

**Test.** The case passes now, also with `--control`.

**Cost.** None is known.
