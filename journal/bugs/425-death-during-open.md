# A node that died during `open` failed the whole start

Rank: 2. Status: partly fixed. Tests: `cases.startup.death_during_open_fails_start`, `bootstrap.Start.GoesOnWithoutAParentThatHasDiedWhileWaiting`, `bootstrap.Start.FailsIfTooFewAreLeftToStoreAnything`, `bootstrap.Networks.ARankThatIsCutOffWithTheRosterOfAnEarlierTryJoinsAsARestart`, `cases.startup.paused_rank_fails_start`, `cases.startup.launcher_fails_start_for_arrived_rank`, `cases.startup.death_of_rank_0_during_open_fails_start`, `cases.startup.lost_node_of_rank_0_fails_start`, `cases.startup.launcher_does_not_wait_for_heir`, `bootstrap.Start.GoesOnWithoutRankZeroOnceItHasAnHeir`, `bootstrap.Start.AnHeirThatHasTooFewRanksGivesWayToARestartedRankZero`.

It was a known limit. No write has been acknowledged yet, so only the start is lost.

**Cause.** The launch needed every rank to take the roster, and blamed the network if one did not.

**Fix.** After the last network has failed, rank 0 waits for each rank to register again, and dials those that do not. A rank that does neither is absent: one behind a firewall
still registers, and one that is busy with the last roster still has a kernel that answers. If the rest are most of the ranks, have most seats, span the floor and hold a copy of every range, rank 0
tries the networks again with a roster that names the absent. The tree passes over them. View 0 is as always, so the job treats them as having died just after `open`.

**Why it cannot split a job.** Every rank must still have registered, only rank 0 launches, and only once it is granted the record. Each try has its own launch ID,
so a rank that was cut off with an earlier roster cannot take that for the job's, and joins as a restart.

**Also tried on real processes,** once each: two of seven hosts powered off, with a directory, a rendezvous and a restore; and a collector's host among 140 ranks. `open` returned
in 13 s where it was timed, or 24 s with the restore, and all keys took writes after 24 s.

**What the first fix got wrong.** It was thought unable to start an empty store, and could: [bug 494](494-absent-rank-makes-restarts-start-empty.md). See also [bug 495](495-second-fault-in-open.md).

**A paused rank** failed both tries, as its kernel answers for it and so it is not absent. Now a try counts against the network only if every rank that is not absent, nor behind a collector, has registered again.
Otherwise rank 0 goes on trying, until `HOLDFAST_TIMEOUT`. Starting without it was rejected: a healthy rank that is busy with the last roster looks the same.

**Under `run` and `launch`** any exit called the start off, as the launcher does not know who has registered. While rank 0 gathers, the launcher now lists the exits in `holdfast.marks`, and rank 0
fails the start only for a rank that had not arrived. With no rank 0 or heir to ask, the launcher calls it off as before.

**If rank 0 dies,** [its heir](../heir-of-rank-0.md) gathers the ranks again.

**Cost.** A start that fails for its network takes twice as long to say so, and up to 8 s and two polls of the ranks more.

**Left.** A pause of over 20 s of a rank behind a collector ([bug 645](645-broken-link-blames-healthy-rank.md)). The death of a rank that has not registered, whose site nobody knows. The death of rank 0 at a rendezvous, in an all-gather, or together with its heir. See [limits-of-membership.md](../limits-of-membership.md#a-node-that-dies-during-open).
