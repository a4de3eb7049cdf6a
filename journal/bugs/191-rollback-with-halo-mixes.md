# Ranks that rolled back and also read a neighbour's part made a mixed step whole

Rank: 1. Status: partly fixed. Tests: `cases.ensemble.rollback_with_halo_mixes_checkpoint`, `cases.ensemble.survivor_without_get_mixes`.

**Found by** a model that tried to break [the new rule of checkpoints](../checkpoint-lives.md) on real processes. Its script showed the fault on that
code, and passes now.

**Cause.** A writer that read another's part after `latest` was taken to have polled.

**Fix.** The mark on a part names the last barrier that its writer had passed. A writer that puts the same step after a later barrier has resumed.

**Cost, limits and options.** **Still open** (`--guests`): survivors that are guests, and go back to a copy in memory without a `get`, cannot be told
from writers that poll. The manual asks for the `get` or a new handle.
