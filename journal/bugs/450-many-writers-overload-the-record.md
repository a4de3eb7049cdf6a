# A step of 4,096 writers took three times as long as in e3f1ec6, and some puts failed

Rank: 3. Status: fixed. Tests: `recipes.SavedModel.ANamedLifeRewritesLittleForEachWriter`, `cases.checkpoints.many_writers_overload_the_record`.

**Found by** a model testing the clients, which measured 25 to 40 s against 8 s, and up to 27 puts that ended `Unavailable` or `Unknown`. It needs no fault.

**Cause.** Every put rewrites the one record, which had some 15 fields for each writer.

**Fix.** A named life keeps only each part's handle. In one run of each on four cores, the case's step took 10 s, where it had not ended after 20 s.

**Left open at b9d89b05** without `resume`, whose rule needs those fields. Moving them to a key that only a handle's first put writes was not tried.

**Closed** by [counting parts](../checkpoint-counting.md) outside the record.
