# With one link cut between two nodes, which all others reach, `holdfast drain` of one never ends

Rank: 2. Status: fixed. Tests: `cases.links.cut_link_hangs_drain`, `sim.Faults/LastingCut.AThirdRankAndThenOneEndAreDrained`.

**Found by** a model testing bad links, at 1a94ae0c.

**How it showed.** The drained node keeps fragments of a range whose primary is at the other end of the cut. They share no range, so neither is suspended. No block needs the node, and `status` says SAFE, yet it never goes.
Promise: docs/command.md (a drain moves every copy off, and returns), docs/recovery.md (other bad links are routed around).
--control cuts no link.

**Cause** at 1a94ae0c (read): NeedPolls::tick in coding/need_polls.cpp asks each primary whether it still needs the keeper only over the direct link, and takes no answer for KeeperNeed::kUnknown. Closer::on_view and Closer::hurry_hand_over wait for that answer for ever, and nobody complains of the link.

**Fix.** `NeedQuery` and `NeedAnswer` take a [detour](../detours.md) while their link is bad.

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`.

**Cost.** That of [detours](../detours.md#costs).
