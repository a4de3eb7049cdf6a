# If one link drops large packets, a reader's gets of 32 to 128 KiB fail for as long as that lasts

Rank: 2. Status: open. Tests: `cases.links.large_cut_fails_medium_gets`.

**Found by** a model testing bad links, at 1a94ae0c.

**How it showed.** Promise: docs/recovery.md (other bad links are routed around); bug 522 was to have ended this.
--control cuts the same link wholly; the gets then go round it.

**Cause** (read, not traced): Origin::on_link_broken in peer/origin_retries.cpp learns of a bad link only when the reader's own connection breaks. A value of this size is sent without a pull, so only the primary has bytes that are stuck, and LinkDetours never hears of it.
