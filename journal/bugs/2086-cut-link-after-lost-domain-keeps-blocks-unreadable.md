# After the loss of a domain, one cut link keeps blocks unreadable for as long as it lasts

Rank: 2. Status: fixed. Tests: `cases.links.cut_link_after_lost_domain_keeps_blocks_unreadable`, `sim.LastingCutAfterLosses.TheEndThatBlocksNeedStaysUp`.

**Found by** a model testing bad links, at 1a94ae0c.

**How it showed.** Nine nodes in three domains hold 5+4 blocks. One node crashes and is restarted, and `status` says safe. Then the link between two other nodes is cut, and the third domain is lost. Each block still has five fragments on running nodes, and four of the six survivors can reach all of them. But the council suspends the end of the cut that the blocks need, and leaves the other end as their primary. It cannot gather them, and nothing moves them to one that could. Most of their gets end Unavailable, on every rank, and `status` advises `holdfast recover`. Two cut links do the same with no earlier crash; `close` of a job that saves itself then did not return in 100 s.
Promise: docs/guarantees.md (a job outlives a domain unaided), CHANGELOG.md, and docs/recovery.md (a cut link's end is suspended, or it is routed around).

**Cause** at 1a94ae0c (read): the choice of an end in src/membership/council/disputes.cpp weighs the harm to ranges, not to fragments. Fragments travel only on direct links, and CodedReads::complain_if_blocked (Gather::unreached_keepers) complains only of keepers that are up, so the choice is never revised. Only a reader that gathers for itself succeeds, and CodedReads::answer allows that to few. Whole copies are not affected. The control cuts no link.

**Fix.** Fragments take a [detour](../detours.md), also from a keeper that is suspended, so the primary can gather and rewrite the blocks whichever end goes. And a complaint says which end the blocks need, so the council suspends the other; see [the same page](../detours.md#which-end-goes).

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`.

**Cost.** That of [detours](../detours.md#costs).
