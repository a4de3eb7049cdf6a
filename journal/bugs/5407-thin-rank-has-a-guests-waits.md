# A thin rank could have only a guest's 16,384 waits

Rank: 3. Status: fixed. Tests: `cases.thin.thin_rank_has_only_a_guests_waits`.

**Found by** a model testing thin ranks.

**How it showed.** 3,616 of 20,000 waits ended `Unavailable`.

**Cause.** `Guest::submit` had one limit. And all thin ranks of a storer shared that storer's own 131,072.

**Fix.** A thin rank has a rank's limit, and a storer takes that many for each rank of its node, as far as its memory allows.

**Test.** The case fails at f119590d, and passes with the fix. The storer's total has no test.
