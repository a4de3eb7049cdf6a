# Writers that ran ahead filled their prefix's limit, and no more steps became whole

Rank: 2. Status: fixed. Tests: `cases.checkpoints.fast_writers_fill_the_limit_of_their_prefix`.

**Found by** a model testing checkpoints.

**How it showed.** Under `HOLDFAST_LIMITS` every writer got `Full` until the model resumed.

**Cause.** `has_room_to_run_ahead` asked only for the ranks' free memory.

**Fix.** It also takes the least free share of every limit above the checkpoints' name, from the same answers. A limit charges all copies of a value to its one range, so a small step counts as if one range got all of it.

**Test.** The case fails at f119590d, and passes with the fix.
