# `recover` could time out among dozens of silent nodes

Rank: 2. Status: fixed. Tests: `sim.RecoverAmongTheSilent.NeedsOneTryThroughCanvassers`, `sim.RecoverAmongTheSilent.NeedsOneTryWhileOneRankCanAskEveryVoter`.

**Found by** the simulator, in one seed of 20,000.

**How it showed.** Simulated, 64 of 96 nodes lose power, and `recover` is run 1 or 10 s later. With 160 voters it needed a second try.

**Cause.** The detector's dials to the silent used up each rank's budget for dials, so dials to voters waited until the call's time was over.

**Fix.** The first dial that carries a recovery's ballot does not wait for the budget. A rank asks at most 128 voters or canvassers at once, and a second dial to one that
is silent waits as before. Simulated, those recoveries now take 0.52 s, of which 0.5 s are the probes of the dead. Greeting the voters ahead of time is gone.

**What was tried.** Dialing only eight of the named nodes helped one of the two jobs that failed.

**Cost.** None was measured.
