# A second `recover` waited for ever after one that never finished

Rank: 2. Status: fixed. Tests: `membership.Recover.FinishesAnEarlierOneThatShutARestartOut`.

**Found by** the simulator, in seeds 130059103 and 140171677.

**How it showed.** The survivors had accepted a recovery that named a rank, whose restart had a later view. Every later `recover` that did
not name it timed out.

**Cause.** It waited for that later view, which the accepted recovery forbids it to adopt.

**Fix.** It waits only for the views of senders that it may trust. That was the whole fix on paper, and mended one seed. In the other it
then waited for the vote of the rank's dead process. So the ranks that an accepted recovery has shut out now count as named, unless they
answer. Both seeds failed before and pass now.
