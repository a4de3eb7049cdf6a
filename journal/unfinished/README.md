# Work that has not landed

Each patch is a series of commits on 3d83c52e, and contains its own journal entry, with its figures and an ordered list of what is left.
Neither has been through CI, and nobody but its author has tried to break it. Delete a patch when it lands.

```sh
git checkout -b uploads main && git am --3way journal/unfinished/uploads.patch
```

| Patch | Does | Entry | Conflicts with main | Known to be wrong |
|---|---|---|---|---|
| `uploads.patch` | A block's transfer outlasts its call, and each node has one line for blocks | `journal/uploads.md` | `src/peer/origin.{h,cpp}`. Main already counts `block_coded`; keep one count. Its bug 3741 is main's 3760, and it copies that case | One seed of `BadLinks` fails. 1,000 simulated writers on one slow crew are slower. Half of the deletions are not made |
| `short-freezes.patch` | A short freeze starts no repair and no speed test, and a snapshot ends despite freezes. A spare in another subnet can join | `journal/short-freezes.md` | Bug 3560's file; keep main's. Its bugs 3880 to 3882 are main's 3762, 3763 and 3761 | A slow node's return still fills a link. A cut still needs 200 quiet ms |

`short-freezes.patch` changes how a snapshot keeps its cut, and was written before the emergency save sealed the store. Check the two together.

These tests were changed, and need a second reader:

| Patch | Test | Change |
|---|---|---|
| Uploads | `sim.BusyProcessors.AStreamOfBlocksRestsWhileSmallCallsAreSlow` | Removed, with no replacement |
| | `runtime.Room.ABlockIsNotCopiedBeforeItsNodesTurn` | Removed. The property is lost for first tries |
| | `sim.BlockBursts.KeptBytesAlone...`, `sim.Transfer.ABlockThatTheLinksCannotCarry...` | They wait 2 s longer |
| | Others of `BusyProcessors`, `LateBlock`, `peer.Unanswered`, `runtime.Room` and `flow.Blocks`; `sim/checks/fragments.cpp` | They asserted mechanisms that are deleted |
| Short freezes | `sim.Rebuilding.OneDeadKeeperMovesNothingAndASecondDoes` | It follows the new rule for widening |
