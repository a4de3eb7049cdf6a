# A barrier left out a thin rank that had yet to open, once a storer of its node failed

Rank: 3. Status: fixed. Tests: `cases.thin.barrier_leaves_out_thin_rank_that_has_yet_to_open`, `guest.ThinWatches.AMateAwaitsAndAdmitsARankThatHasYetToOpen`.

**Found by** a model testing thin ranks.

**How it showed.** The barrier opened 3 s after the storer died, without a healthy rank that was still reading its input.

**Cause.** Only the storer to which a rank was dealt knew that it had not opened.

**Fix.** A view has a bit for each thin rank that has opened, and `open` returns once it is set. Any storer gives a rank without the bit the time to open, and can admit it. [The journal](../thin-ranks-as-full-ranks.md) has the options.

**Test.** The case fails at f119590d, and passes with the fix.

**Cost.** A start takes a few views, and a thin rank's `open` waits for one. So it needs the council.
