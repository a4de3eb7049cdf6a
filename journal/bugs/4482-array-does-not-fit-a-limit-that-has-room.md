# An array is refused by a prefix that has room for it

Rank: 3. Status: open. Tests: `cases.memory.array_does_not_fit_a_limit_that_has_room`.

**Found by** a model testing `HOLDFAST_LIMITS`.

**How it shows.** Where a range's share holds only one chunk of 8 MiB, an array is `Full` as soon as two of its chunks hash to one range. Nothing is lost.

**Cause.** Each range judges alone, by an equal share. With n ranges, two of about the square root of n chunks meet, so a large job can use only a small part of such a limit.

**What would fix it.** The job's total for each prefix would have to reach the primaries, as its capacity does through the view.
