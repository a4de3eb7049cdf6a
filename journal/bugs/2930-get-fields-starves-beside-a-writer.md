# get_fields neither returns nor fails while a model keeps saving the same step

Rank: 3. Status: fixed. Tests: `cases.checkpoints.get_fields_starves_beside_a_writer`.

**Found by** a model testing the clients and connectors.

**How it showed.** A model saved step 1, with 2,000 numbers as fields, with 10 ms between saves. A guest with no `retry_for` had no answer from `get_fields` in 15 s (3 of 3 runs; 0 of 2 if the model saved another step).
With four fields and 37 saves a second, a read took 0.7 s on average. It also shows at 1a94ae0c. The headers say that an ensemble call takes as long as its data needs, and `get_array` gives up after 32 replacements.

**Cause.** `get_fields` reads the fields one by one, and begins again if the step was saved meanwhile, with no bound.

**Fix.** It raises `Unavailable` once it has begun again 4 times, and both 5 s and `retry_for` have passed. A count alone, like `get_array`'s, would give a few fields a fraction of a second, and thousands too long.
Reading all fields at once would need a new call in the C API, and was not built.

**Test.** The case failed before the fix, and passes, also with `--control`.
With that bound alone it failed once on a crowded machine, where four whole tries took over 15 s. So a try now looks at the step after 32 fields, and after each doubling, and ends if it was replaced.
Six runs side by side on three cores then passed.

**Cost.** A part of 2,000 fields is listed five more times.
