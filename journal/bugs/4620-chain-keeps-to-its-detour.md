# Large puts failed for good if a cut between two followers had a detour already

Rank: 2. Status: partly fixed. Tests: `BlockChain.AvoidsACutLinkThatHasADetourAlready`; none yet for what is left.

**Found** in the search for one failure of `cases.links.cut_between_followers_fails_large_puts`, whose output was not kept. So it is not certain that this was that failure.
The case passed 28 of 28 runs as it is. With a detour made before the first put, every put failed in 2 runs of 7. With the fix, 1 put of 357 failed in 21 such runs.

**Cause.** The cure for [bug 523](523-cut-between-followers.md) turns the chain only if the block does not reach the second follower. Once the link has a detour, it does.
The hop is chosen by chance, and may be the primary, the writer or the third follower. Its link then carries each block twice, so a put that needs over half of its time fails.
The detour comes first if the two ranks also call each other, or if a new term has forgotten the turn, as after a short suspension.

**Fix.** A follower that gets a slow block from another by a detour says so, and the primary begins later chains at it.

**What is left.** That case has a second way to fail, for which the bug is open. Its put takes 0.97 s, and a caller that has been stopped again and again for up to 0.4 s ends its calls after 1 s (`Lateness::margin`), for 15 s or more.
With such pauses of all ranks, 3 runs of 5 failed. With pauses of up to 0.1 s, none of 18 did.
