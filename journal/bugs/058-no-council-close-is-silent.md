# Without a council, the job closed with no last snapshot and no error

Rank: 1. Status: fixed. Tests: `cases.snapshots.no_council_close_is_silent`, `users.snapshots`.

**Found by** a model testing snapshots.

**How it showed.** Three of five ranks were killed. The others closed well, and nothing was saved.

**Cause.** `close` reported only a saver that a view showed as down, and no view could be decided.

**Fix.** `close` succeeds only on proof: a view that says that the save is whole, or, for a rank that has missed that view, a snapshot whose `origin` says that it was this launch's last.

**Cost.** `close` fails on every rank, not on one, as the one might be dead. The job is saved all the same if it can [recover by itself](260-one-death-costs-last-snapshot.md).
