# One link that drops large packets makes calls on coded blocks fail for as long as it lasts, on all ranks

Rank: 3. Status: fixed. Tests: `cases.links.link_that_drops_fragments_fails_calls`, `sim.Faults/LastingCut.CallsWorkNothingLeaksAndTheIdleJobIsQuiet`.

**Found by** a model testing bad links, at 1a94ae0c.

**How it showed.** Eight nodes read slices and whole blocks of 3 MiB, and overwrite some, at a light pace. The link between two nodes that share no range drops packets of over 1,000 bytes, as with a wrong MTU. Neither end is ever suspended, and the link is not routed around: long after, calls still end Unavailable, also on ranks at neither end, though every block has three fragments to spare. With whole copies, those ranks are not affected.
Promise: docs/recovery.md (a link that drops large packets and holds up calls has an end suspended within 10 s; others are routed around).

**Cause** at 1a94ae0c (read, not shown): only followers are accused of such a link (Pipeline, Staging). CodedReads::complain_if_blocked names only keepers whose fetch has failed, and small packets get through. Gather::doubt and ExcerptGathers::pass_over forget a bad keeper after 2 and 10 s, so it is tried again and again. Why such a try takes the call's whole time was not traced. The control spoils no link.

**Fix.** Pulls, pieces and excerpts take a [detour](../detours.md). Its check uses a full-sized probe, so small packets do not hide the fault.

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`.

**Cost.** That of [detours](../detours.md#costs).
