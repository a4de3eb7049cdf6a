# With one link cut, a keeper of fragments grows without bound while blocks are overwritten

Rank: 2. Status: fixed. Tests: `cases.links.cut_link_fills_keeper`, `sim.Faults/LastingCut.CallsWorkNothingLeaksAndTheIdleJobIsQuiet`.

**Found by** a model testing bad links, at 1a94ae0c.

**How it showed.** Sixteen nodes have 64 MiB each, and hold four blocks of 8 MiB. The link between the blocks' primary and one keeper of their fragments is cut; all other links work. A third rank overwrites the blocks. The keeper gets every new fragment and frees no old one, so it passes its budget many times over, and would be killed for memory. `status` says safe all the while.
Promise: docs/settings.md (only the repair of an unavailable range exceeds the budget; buffers add about 200 MiB), and docs/recovery.md (a cut link's end is suspended, or the link is routed around).

**Cause** at 1a94ae0c (read; the growth is shown): Drop and Inventory go only by the direct link (CodingParts::send in src/coding/parts.h, from Stripes::drop_unneeded and Keeper::send), and nobody complains of their loss. Keeper::fits in src/coding/keeper.cpp gives each overwrite credit for the fragment that it will replace, so one of the same size always fits, however far the keeper is past its budget. The control cuts no link.

**Fix.** `Drop` and `Inventory` take a [detour](../detours.md) while their link is bad. When it begins, the keeper lists all its fragments again, so those whose `Drop` was lost go too.

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`.

**Cost.** That of [detours](../detours.md#costs).
