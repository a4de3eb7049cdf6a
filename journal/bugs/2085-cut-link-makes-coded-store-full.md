# With one link cut, an empty store refuses puts, for as long as the cut lasts

Rank: 2. Status: fixed. Tests: `cases.links.cut_link_makes_coded_store_full`, `sim.Faults/LastingCut.CallsWorkNothingLeaksAndTheIdleJobIsQuiet`.

**Found by** a model testing bad links, at 1a94ae0c.

**How it showed.** Sixteen nodes have 64 MiB each. The link between two of them is cut; all other links work. A third rank puts a block and erases it, again and again. One end of the cut keeps fragments for the other's range, and never hears that they are erased. Once it is full, new keys end Full in every range that it holds, which is a quarter of all keys. Nothing is left to erase, nobody is suspended, and `status` says safe.
Promise: docs/recovery.md (a cut link's end is suspended, or the link is routed around), and docs/api.md (erasing cures Full).

**Cause** at 1a94ae0c (read): Drop and Inventory go only by the direct link (CodingParts::send in src/coding/parts.h), as in cut_link_fills_keeper. A fix of that case which only bounds the keeper's memory leaves this one. The control cuts no link.

**Fix.** As for [bug 2084](2084-cut-link-fills-keeper.md): `Drop` and `Inventory` take a [detour](../detours.md).

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`.

**Cost.** That of [detours](../detours.md#costs).
