# With a primary cut off from two keepers, an idle job rewrites that primary's blocks every 10 s, for ever

Rank: 3. Status: fixed. Tests: `cases.links.cut_links_rewrite_blocks_for_ever`, `sim.Faults/LastingCut.CallsWorkNothingLeaksAndTheIdleJobIsQuiet`.

**Found by** a model testing bad links, at 1a94ae0c.

**How it showed.** Sixteen nodes have 10+6 blocks. The links from one node to two others, with which it shares no range, are cut. It puts blocks of its own range, and the job then does nothing. Each block lacks two fragments, so it is gathered and written again, to the same keepers, and then lacks the same two. Nobody is suspended, and `status` says safe.
Promise: docs/recovery.md (a cut link's end is suspended, or the link is routed around), and docs/guarantees.md (no storm of re-replication).

**Cause** at 1a94ae0c (read): Rewrites::need_of in src/replication/rewrites_needs.cpp wants a block with two unconfirmed rows rewritten. CodedWrites::code chooses the same keepers, and Rewrites::end counts any new stripe as a success. The control cuts one link.

**Fix.** `Keep` and its pieces take a [detour](../detours.md), so a rewrite reaches every keeper and is the last.

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`.

**Cost.** That of [detours](../detours.md#costs).
