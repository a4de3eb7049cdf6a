# A new member that has no memory for a block keeps its range down for good

Rank: 2. Status: fixed. Tests: `sim.LastCopies.AJoinerThatRefusesABlockOfTheTailIsPassedOver`.

**Found by** seed 3×10^15+934, and three more that were traced, in the simulator only.

**How it showed.** A range lost a holder while a large value was in its tail. It did not serve 30 s later.

**Cause.** A learner that joins without rows is done at once, and after that it may not give up. It then refused the tail's value for lack of memory. The primary offered it again without end, and tried no other rank.

**Fix.** The primary counts that refusal as the learner being full (`Repair::on_value_refused`).

**Test.** On the sources of 1a94ae0c the get ends `unavailable`. It passes now.

**Cost.** None known.
