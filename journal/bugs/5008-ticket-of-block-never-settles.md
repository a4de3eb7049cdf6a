# After a pause of its keepers, a put's ticket never settled, and its key stayed unusable for that rank's arrays

Rank: 2. Status: fixed. Tests: `cases.coding.ticket_of_block_never_settles`.

**Found by** a model testing the fix of [bug 5003](5003-settle-confirms-lost-block.md), which caused it. No release had it.

**How it showed.** Seven of 16 ranks were paused for 4 s. With the job `SAFE` again, `settle` still raised `Unknown`, and `put_array` on that key `Unavailable`.

**Cause.** One failed rewrite made the primary answer a settle with `Unknown`. The origin ended its settle there, and nothing else resolves a ticket. I had seen that, and wrongly taken it to need a block that was beyond repair.

**Fix.** The origin keeps the settle and asks again. Meanwhile the range keeps the results of that rank's later writes, as for any open write.
