# `get_fields` took 40 times as long as its put, and reading two parts by turns was quadratic

Rank: 3. Status: fixed. Tests: `cases.checkpoints.fields_are_restored_one_by_one`.

**Found by** a model testing long runs.

**How it showed.** Two parts of 4,000 fields were put in 0.09 s, and read in 4 s.

**Cause.** Python made two round trips for each field. A handle kept only the last part's table of fields.

**Fix.** [One read of the part, and a cache of tables](../ordinary-sizes.md).
