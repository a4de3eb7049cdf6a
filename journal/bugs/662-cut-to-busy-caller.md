# Across a bad link to a primary that shares no range with it, a busy caller's small calls kept failing

Rank: 3. Status: fixed. Tests: `cases.links.cut_to_busy_caller_fails_small_puts`, `cases.links.medium_puts_keep_blocks_on_bad_link`.

The model that fixed [bug 522](522-large-cut-to-caller.md) tried 16 threads that put 4,000 bytes each. Across a cut a quarter of the puts failed, as in the last release, and up to nearly all if only large packets were dropped.
A model that tried to break that fix found that such puts also kept gets of blocks on the bad link.

**Cause.** Each small call began on the bad link, and had to find its own way round. Repeats have a budget, which many calls use up. And the fix of bug 522 counted a break only while the small connection stayed open, which values of a few packets break too.

**Fix.** A break also counts if a call to that rank had been waiting on the link for 0.2 s, and all calls then go round. If one that went round has to be sent again, the detour ends, as the hop is no better.
None of about 1,100 puts then failed in each of five runs, against 19 of 81. With large packets dropped, 1 or 2 of about 2,000 failed.

| Option | Why not |
|---|---|
| Count every break | It passed both cases. But two resets of all connections would add a hop to every call of the job |

**Cost.** After the link is mended, calls to that rank take a needless hop for up to 256 s. A link that is only congested can pass for a bad one, if it breaks twice. That was not measured on many machines.
