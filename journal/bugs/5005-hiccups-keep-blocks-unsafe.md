# A range's blocks were never repaired while its primary had hiccups

Rank: 2. Status: fixed. Tests: `cases.coding.hiccups_of_primary_keep_blocks_unsafe`.

**Found by** a model testing repair on real processes, at f119590d.

**How it showed.** A primary froze for 0.2 s every 2 s, and a rewrite needed 5 s. The job was `DEGRADED` 30 s after a domain's loss, and a second domain took the range's blocks.

**Cause.** Each takeover by a deputy destroyed the `Primary`, with its scatters. The next term named a new stripe, and dropped the delivered fragments as orphans.

**Fix.** Within a generation only the view's primary names and frees stripes. So `Range` hands the unordered stripes of one term, with their running scatters, to that rank's next. They are resumed as those of failed puts always were. The case is safe after 13 s.
