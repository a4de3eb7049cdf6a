# A restart during 2 s of rejected connections never joined, and said that the live job had ended

Rank: 2. Status: fixed. Tests: `cases.startup.restart_stuck_after_reject`.

**Found by** a model checking histories.

**How it showed.** A firewall rejected a spare's connections for the first 2 s of `open`, which then waited out its timeout for a new job.

**Cause.** The search never dialed a contact again once it had refused.

**Fix.** While `open` waits, it dials one such contact again at each poll. The contact counts as dead until it answers, so a new job starts
as quickly as before. Starting the whole search again would have had 16,000 ranks dial 64 dead ports each second. The case failed before and
passes now.
