# With one link cut between two nodes, which all others reach, `leave` on one of them never returns

Rank: 2. Status: fixed. Tests: `cases.links.cut_link_hangs_leave`, `sim.Faults/LastingCut.ARankRestartsOneEndLeavesAndTheRestClose`.

**Found by** a model testing bad links, at 1a94ae0c.

**How it showed.** The leaver keeps fragments of a range whose primary is at the other end of the cut. They share no range, so neither is suspended. No block needs the leaver. With --error it calls leave_after_error, as an exit with an error does, and that does not go after its 5 s either.
Promise: holdfast.h (a leaver hands its copies over; an error exit goes after 5 s), docs/recovery.md (other bad links are routed around).
--control cuts no link.

**Cause** at 1a94ae0c (read): as in cut_link_hangs_drain. NeedPolls::tick in coding/need_polls.cpp uses only the direct link, and Closer::on_view and Closer::hurry_hand_over wait for its answer for ever.

**Fix.** `NeedQuery` and `NeedAnswer` take a [detour](../detours.md) while their link is bad. A restart waited for the same answer, and now gets it too.

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`.

**Cost.** That of [detours](../detours.md#costs).
