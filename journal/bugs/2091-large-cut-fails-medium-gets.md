# If one link drops large packets, a reader's gets of 32 to 128 KiB fail for as long as that lasts

Rank: 2. Status: fixed. Tests: `cases.links.large_cut_fails_medium_gets`, `sim.Faults/LastingCut.CallsWorkNothingLeaksAndTheIdleJobIsQuiet`.

**Found by** a model testing bad links, at 1a94ae0c.

**How it showed.** Promise: docs/recovery.md (other bad links are routed around); bug 522 was to have ended this.
--control cuts the same link wholly; the gets then go round it.

**Cause** at 1a94ae0c (read, not traced): Origin::on_link_broken in peer/origin_retries.cpp learns of a bad link only when the reader's own connection breaks. A value of this size is sent without a pull, so only the primary has bytes that are stuck, and LinkDetours never hears of it.

**Fix.** The end whose bytes are stuck checks the link, takes a [detour](../detours.md) and tells the other end. That replaces `LinkDetours`, which only the caller kept.

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`.

**Cost.** That of [detours](../detours.md#costs).
