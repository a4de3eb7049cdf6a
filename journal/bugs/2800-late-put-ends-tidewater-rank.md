# A rank of the Tidewater example failed if it paused just before a put

Rank: 2. Status: fixed. Tests: `cases.checkpoints.late_put_ends_tidewater_rank`.

**Found by** one failure of `command.Demo.Passes` on a crowded machine.

**Cause.** A put below the kept steps is now refused, where 1a94ae0c dropped it and said OK. The example relied on that for a rank that wakes between its get and its put.

**Fix.** The example takes the refusal to mean that the ensemble has moved on, if a higher step is whole. The library cannot excuse the call: it is the same as that of a model which counts afresh under an old name, and which must be told.

**Test.** The case pauses a rank at that call. It failed before the fix.

**Cost.** A program that copied this from the example needs the same check. The changelog has the step.
