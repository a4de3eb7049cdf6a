# Work that has not landed

Apply a patch with `git am --3way`, and delete it when it lands. Each has a journal entry, with its figures. None has been through CI.

| Patch | Does | Known to be wrong or missing |
|---|---|---|
| `smaller-pieces` | Mends bug 4300: a simulated burst on full links takes 1.20 times their limit instead of 1.30. Remove the skip in `NodeLine.ABurstCodesEachBlockOnce` with it | All simulated tests pass. It has not run on real processes, where more pieces cost more packets |
| `relieved-ranks` | For bug 5700: a rank that keeps being benched leads no range, and is spared new fragments. It adds that to the model of lineups and the seed search | It has passed only a syntax check, as have the next three. [Their entry](../weak-ranks.md) says what is missing. Each removes the marks of its cases, which have not run with it, and leaves the bugs' files open |
| `work-outlasts-takeover` | Complete uploads, and the waits of rewrites, outlast a ballot | Its two tests have not been seen to fail or to pass |
| `oldest-caller-first` | For bugs 5703 to 5705: a rank's threads and guests get room by age, and a repeat keeps its age | It does nothing for bugs 2700 and 2099. The guests' side has no tests but the two cases |
| `program-cannot-hold-lock` | For bugs 5702 and 3328: the thread that serves the sockets goes ahead of the callers, and values are copied outside the lock. Apply it after `oldest-caller-first` | Its cost for small calls is not measured. It does nothing for bug 3326 |
| `scout-asks-two-mates` | Is meant to mend bug 5422: a thin rank whose storers have all paused asks other nodes sooner. Apply it with `git apply`, and remove the mark of `calls_fail_while_all_storers_of_node_pause` | Only its syntax has been checked |
