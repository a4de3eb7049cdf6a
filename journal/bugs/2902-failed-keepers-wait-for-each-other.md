# Ranks that end after an error all wait for good, though the blocks need only one of them

Rank: 2. Status: open. Tests: `cases.coding.failed_keepers_wait_for_each_other`.

**Found by** a model testing the core under a recorded load.

**How it showed.** Nine nodes kept blocks in a 5+4 code, and five ranks ended with an exception. The other four had no room for whole copies.
None of the five had ended after 25 s in 3 of 3 runs, nor at 1a94ae0c, though `status` said that two or three more nodes could die. In both controls four ranks failed, and the first soon went.
The manual says that after 5 s such a rank waits only while it has a last copy or a council seat. As no process ends, no launcher hears of the failure.

**Cause** (read). `BlockCensus::count` gives every keeper `kUnlessLeaversStay` once those that stay have too few fragments, and `Closer::hurry_hand_over` then asks for no release.
For whole copies, `releasable` keeps back only as many as are needed.
