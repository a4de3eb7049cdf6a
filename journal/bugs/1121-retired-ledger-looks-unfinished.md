# A retired ledger's results looked unfinished, and the manual's example failed after a pause

Rank: 1. Status: fixed. Tests: `users.failed_tasks`, `users.ledger`.

**Found by** a model testing the manual's examples with a paused rank.

**Cause.** A barrier opens without a paused rank. The others retired the ledger, and `result` gave it `None`.

**Fix.** `result` raises `Retired`. The example stores its total before it retires the ledger, and needs no barrier.

**Test.** At b9d89b05 `users.ledger` expected late ranks to print a total of 0.
