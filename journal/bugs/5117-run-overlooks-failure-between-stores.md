# Under `run`, a rank that fails between two stores leaves the others waiting

Rank: 3. Status: open. Tests: `cases.launching.run_overlooks_failure_between_stores`.

**Found by** a model testing the operator's tools.

**How it showed.** The others waited in `open` for all of `HOLDFAST_TIMEOUT`. The exit code is right.

**Cause.** `StartWatch` stops for good at the first store.

**Fix.** None has been tried. The watch would have to begin again at each finished record, and leave out the ranks that end well.
