# `recover` can time out among dozens of silent nodes

Rank: 2. Status: partly fixed. Tests: `cases.membership.recover_needs_a_second_try`, `sim.RecoverAmongTheSilent.NeedsOneTryWhileOneRankCanAskEveryVoter`.

**Found by** the simulator, in one seed of 20,000.

**How it shows.** Simulated, 64 of 96 nodes lose power, and `recover` is run 1 or 10 s later. Of 12 such jobs, the two with 160 voters and
the longer wait needed a second try. No job needed a third.

**Cause.** By reading: dials to the silent use up a rank's budget for dials, so one to a voter waits until the call's time is over.

**What was done.** The recovery no longer dials more than eight of the named nodes, as the command has asked them all ([bug
34](034-recover-declares-live-node-dead.md)). One of the two jobs now needs one try.

**What is left.** The other still needs two. The detector's own dials spend the budget too, on the canvassers as well. Dials to voters
should have a budget of their own.
