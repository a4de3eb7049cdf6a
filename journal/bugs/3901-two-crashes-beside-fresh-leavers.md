# Two nodes of three crash just after the third's ranks have begun to leave, and nothing is saved

Rank: 1. Status: fixed. Tests: `cases.snapshots.two_crashes_beside_fresh_leavers_lose_all`, `sim.Floor.LetsLeaversThatAwaitTheEndRecoverUnlessOneHadToGo`.

**Found by** a model testing the first fix of [bug 3900](3900-two-crashes-beside-needed-leaver.md). 3d83c52e has it too.

**How it showed.** Both ranks of one node were in their wait of 5 s when the other two nodes were killed. They had every key, and exited with no snapshot.

**Cause.** That fix used only what the recovering rank knew of itself. With a second leaver, the dead might have let the first go in its favour, and the second might then have had to go.

**Fix.** A probe's answer says whether its sender has to go, in the byte that said only whether it had finished. A recovery that would want its flag probes the leavers that survive.

**Not built.** A further step of departure would put the same fact in the view. It changes how every failed rank leaves.
