# `launch` kills a returned rank after its spare has given up

Rank: 2. Status: fixed. Tests: `cases.launching.eviction_comes_after_spare_gave_up`, `cases.launching.eviction_comes_after_spare_failed_at_once`.

**Found by** a model testing the operator's tools.

**How it showed.** The three holders of a range returned from a cut, on links of 10 Mbit/s. Two spares timed out in `open` (after 10 s here, and 300 s by default) while repair ran. `launch` then killed their healthy old ranks, and started no others. Only five of seven ranks finished, in 3 of 3 runs and 0 of 3 controls. At 1a94ae0c all seven finished (3 of 3), though spares failed. The promise: the ranks of a lost node restart on a spare.

**Cause** (read, not proved by a fix). With the fix of bug 2767 a spare waits for one whole repair for each node before it, but its `open` still ends at its timeout. `may_evict` does not ask whether the successor still waits.

**Fix.** A node is not evicted once a successor of one of its ranks has ended.

**Test.** The case passes now, also with `--control`.

**Second fix.** A node that was evicted as its slot moved was still killed on its return, though its spare had failed long before. The fix of [bug 3186](3186-two-returned-holders-are-killed.md) removed that eviction.
The second case fails before and passes after.

**Cost.** The spare's rank still fails, and so does the launch, as at 1a94ae0c.
