# One cut link keeps a range's only whole copy out of use, though all other nodes reach its holder

Rank: 2. Status: fixed. Tests: `cases.links.cut_link_keeps_returned_holder_out`, `sim.LastCopies.NoDisputeSuspendsTheReserveThatHasThem`.

**Found by** a model testing bad links, at 1a94ae0c.

**How it showed.** With three copies, a holder pauses, so its range gets a new member. The other two holders die before that has the rows. The paused one wakes with all of them, but its link to the leading new member is cut. Neither end is suspended, nothing is logged, and the range's keys cannot be read while the cut lasts. No other range has the same three holders, so no other write meets the cut.
Promise: docs/recovery.md (one end of a cut link is suspended, and others are routed around), docs/guarantees.md.
--control cuts no link.

**Cause**, at 1a94ae0c. Repair::drop_if_slow in replication/repair.cpp drops the returned reserve as a slow learner within 0.8 s, but complains only of one that is stuck for 1.6 s, so it never does. Should it complain, Disputes in membership/council/disputes.cpp fills ranges_on_ without reserves, and so would see no harm in suspending the end that has the last copy.

**Fix.** A primary whose range waits for a copy complains of every learner that it passes over without having heard from it. The council counts the suspension of a needed reserve as an outage, so the other end goes.

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`. The simulator's test failed on the sources of 1a94ae0c, and passes now.

**Cost.** None known.
