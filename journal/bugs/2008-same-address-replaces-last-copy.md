# A restart on another machine with its predecessor's address replaces a cut-off rank that has the last copy

Rank: 1. Status: fixed. Tests: `cases.respawning.same_address_replaces_last_copy`, `runtime.ListenerId.IsKnownToBeClosedOnlyInItsOwnStackWhoeverHasItsPort`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** Promise: docs/recovery.md ("`open` waits if the old process may still hold the last copy of some keys", docs/recovery.md), docs/guarantees.md (all returns if ranks were only cut off) and the manual. No process with data dies.
All holders of one key are cut off, and each rank is started again on a spare. The key is `Lost` from then on. The spares are switched off, so that no address is used twice, and the old machines return. It passes if the key is then read. In the control the spares have addresses of their own. It needs root.

**Cause** (read; the effect is shown): `Rejoining::join` in src/bootstrap/rejoining.cpp sets `exited` if it has the old address, or if `is_vacant_here` can bind it. That proves an exit only on the same kernel and network stack, which it does not check. `View::admission_of` then passes by `holds_last_copy`.

**Fix.** The view names each rank's listening socket, with its boot and network namespace, and only that namespace may call it closed ([proof-of-exit](../proof-of-exit.md)). The case and its control exit with 0.

**Cost.** 12 bytes a rank in the view, and a new form of `holdfast.job`. A restart on a rebooted machine waits for `recover` if its rank held a last copy, or the job has two nodes.
