# A rank that is suspended for one cut link never returns from `leave`, with nothing to hand over

Rank: 2. Status: fixed. Tests: `cases.links.suspended_rank_cannot_leave`, `sim.Faults/LastingCut.ARankRestartsOneEndLeavesAndTheRestClose`.

**Found by** a model testing bad links, at 1a94ae0c.

**How it showed.** All other nodes reach both ends. The job is SAFE without the rank, which has no copy, fragment or seat left. Its process cannot end until the link is mended, or the whole job closes.
Promise: holdfast.h (a leaver hands its copies over and stops), docs/recovery.md (a suspended rank's own calls work).
--control cuts no link.

**Cause** at 1a94ae0c (read): the last step of Closer::on_view in membership/lifecycle/closer.cpp is that the leaver accuses itself. is_moot in membership/council/requests.cpp drops every accusation whose accuser is suspended, and Readmission lets the rank back only once it reaches the other end of the cut.

**Fix.** A rank that declares itself dead is believed though it is suspended, unless its standing has changed since. The rule against suspended accusers is there for the losing side of a partition, which accuses others.

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`.

**Cost.** None known.
