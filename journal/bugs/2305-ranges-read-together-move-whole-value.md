# `get_range` moves the whole value when several ranks read their parts at once

Rank: 3. Status: open. Tests: `cases.calls.ranges_read_together_move_whole_value`.

**Found by** a model testing the core's calls.

**How it showed.** In a healthy and nearly empty job, twelve ranks each read their own 5 MiB of one value of 64 MiB. Six of them received 60 to 69 MiB (3 of 3 runs, on links of 200 Mbit/s); on open links, two did.
One after the other, each received 5 MiB (2 of 2). A lone range of 33 MiB also moved 64 MiB. Without `retry_for`, at 100 Mbit/s, half of the reads ended `Unavailable` once, with whole copies too.
`holdfast.h` says of a range's bytes that "only they travel".

**Cause.** `ExcerptCutter::should_cut` gives a range's slices 4 to 32 MiB, the less the fuller the store is. A slice that finds no room does not wait for it: the primary answers with the whole value.
