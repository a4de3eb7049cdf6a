# get_fields neither returns nor fails while a model keeps saving the same step

Rank: 3. Status: open. Tests: `cases.checkpoints.get_fields_starves_beside_a_writer`.

**Found by** a model testing the clients and connectors.

**How it showed.** A model saved step 1, with 2,000 numbers as fields, with 10 ms between saves. A guest with no `retry_for` had no answer from `get_fields` in 15 s (3 of 3 runs; 0 of 2 if the model saved another step).
With four fields and 37 saves a second, a read took 0.7 s on average. It also shows at 1a94ae0c. The headers say that an ensemble call takes as long as its data needs, and `get_array` gives up after 32 replacements.

**Cause.** `get_fields` reads the fields one by one, and begins again if the step was saved meanwhile, with no bound.
