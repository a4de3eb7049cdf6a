# If large packets were dropped between a caller and a primary that share no range, half its blocks failed

Rank: 3. Status: fixed. Tests: `cases.links.large_cut_to_caller_fails_half_its_blocks`, `sim.Transfer.LargeValuesGoRoundACallersLinkThatDropsLargePackets`.

A model testing the core showed it in 3 of 3 runs. Nobody was suspended, and other ranks' calls worked. In the simulator most gets of 32 KiB failed too, and every get of a block while small calls passed on that link.

**Cause.** Only a primary tests paths, and only those to its followers. A block stays on its direct link until that breaks, which takes longer than a call lasts, and nothing remembered the detour.
A reader asked for its answer by hops only if it had heard nothing at all from the primary.

**Fix.** An origin notes when its bulk connection to a rank breaks while the small one stays open (`peer/link_detours.h`). The second time, with no large value passing between, it sends that rank's reads and large writes through a hop.
That lasts 16 s, and doubles up to 256 s each time that the link fails again. A large value that passes directly, or a view about that rank, ends it.
In the script 1 of 116 or 117 puts then failed in each of five runs, against 6 of 12.

| Option | Why not |
|---|---|
| Suspend one end | A suspended caller still uses that link |
| The primary refuses a block whose writer has been silent for 0.6 s, as a reader does | Small calls on the same link hide the silence, and overload would send blocks through hops |
| Learn from calls that fail | Those fail under overload too, where a hop only adds traffic |
| Send only reads round whose answers were large | Tried. A read that fails counts as a small answer, so gets of blocks still all failed |

[Bug 662](662-cut-to-busy-caller.md) widened this to the small connection, and to all calls.

[Detours](../detours.md) have since replaced it.

**Cost.** Calls still fail in the first 4 s, and one or two each time that the link is tried again. After the link is mended, or after two resets of only the bulk connection, calls take a needless hop until that time is over.
