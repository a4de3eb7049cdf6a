# Checkpoints that are erased beside a put keep a whole step that has no parts

Rank: 2. Status: fixed. Tests: `cases.checkpoints.erasure_leaves_step_without_parts`.

**Found by** a model testing the clients and connectors.

**How it showed.** A member's prefix was erased while its model still saved. In about one round of 14, each later resume gave a step all of whose parts were `Lost`
(3 of 3 runs; 0 of 2 in which the model stopped first). A restart under that name cannot begin until the prefix is erased again.

**Cause.** The writer changes the record of steps between the erasure's scan and its conditional erase, so the record stays and the parts go.
`drop_broken_steps` checks the parts only after a reset. Arrays are guarded against this (bug 684), and checkpoints are not.

**Fix.** An erasure ends each ledger, checkpoint series and log of which it has met a key. See [erasing-recipes](../erasing-recipes.md).

**Test.** The case showed the fault before the fix. It passes now, also with `--control`.

Until the erasure ended, the step was still listed, which [bug 2744](2744-snapshot-beside-erasure-has-step-without-parts.md) ended.
