# Ranks that end after an error all wait for good, though the blocks need only one of them

Rank: 2. Status: partly. Tests: `cases.coding.failed_keepers_wait_for_each_other`, `cases.coding.failed_keeper_waits_for_earlier_leavers`.

**Found by** a model testing the core under a recorded load.

**How it showed.** Nine nodes kept blocks in a 5+4 code, and five ranks ended with an exception. The other four had no room for whole copies.
None of the five had ended after 25 s in 3 of 3 runs, nor at 1a94ae0c, though `status` said that two or three more nodes could die. In both controls four ranks failed, and the first soon went.
The manual says that after 5 s such a rank waits only while it has a last copy or a council seat. As no process ends, no launcher hears of the failure.

**Cause.** `BlockCensus::count` gave every keeper `kUnlessLeaversStay` once those that stay have too few fragments, and `Closer::hurry_hand_over` then asks for no release.
For whole copies, `releasable` keeps back only as many as are needed.

**Fix.** A block keeps back only as many leavers as it lacks fragments: those that began to leave last (`rows_that_outstay`, `RankState::leaving_since`).
An answer may be acted on long after it was given. In this order a block never relies on a rank that has been told it may go, however many leave later.

**Not chosen, by reading.** With an order by rank or row, a later leaver could go on the strength of an earlier one that is already on its way out.

**Cost.** Blocks can be left with no fragment to spare, as they already could when just enough ranks stayed. A view has one more epoch for each rank.

**Test.** The case fails before and passes after. It now demands that four ranks end, and that every block can then be read.

**Open** for a rank that fails after others have left and serve on, if the block lacks a fragment without them all. It waits until room is freed or the job closes, as the second case shows.
The block cannot rely on those leavers: any of them may have been told long ago that the range needs none of its fragments, and would not ask again.
