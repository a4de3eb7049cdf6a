# An ensemble with no spare was requeued though its save had failed

Rank: 1. Status: fixed. Tests: `cases.launching.failed_save_still_requeues`.

**Found by** a model testing the operator's tools.

**How it showed.** The snapshots' disk was full for a moment. `launch` ended a sound store, and the next run started empty.

**Cause.** A member that could not go on was taken as reason enough to requeue unsaved.

**Fix.** The save is repeated for as long as every range serves. Only a store that cannot be saved at all is requeued without one, after five tries.

**Cost.** The stopped member waits until the disk is mended.
