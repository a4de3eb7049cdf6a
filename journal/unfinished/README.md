# Work that has not landed

Apply a patch with `git am --3way`, and delete it when it lands. Each has its own journal entry, with its figures. Neither has been through CI.

| Patch | Does | Known to be wrong or missing |
|---|---|---|
| `smaller-pieces` | Mends bug 4300: a simulated burst on full links takes 1.20 times their limit instead of 1.30. Remove the skip in `NodeLine.ABurstCodesEachBlockOnce` with it | All simulated tests pass. It has not run on real processes, where more pieces cost more packets |
