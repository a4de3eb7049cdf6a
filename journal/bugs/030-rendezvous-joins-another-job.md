# A new job's rank joined an older live job that had another secret, and overwrote its keys

Rank: 1. Status: fixed. Tests: `cases.startup.rendezvous_joins_another_job`, `bootstrap.OneJob.ARankNeverJoinsAJobOfAnotherSecret`.

**Found by** a model testing membership.

**How it showed.** A host had dropped out of one job and was given to another, with its own rendezvous and secret. Its rank joined the first
job.

**Cause.** `open` rejoined whatever job the host's record named, with the secret from that record.

**Fix.** With a rendezvous, a rank rejoins only a launch whose secret was made from its own `HOLDFAST_SECRET`. Any other job that answers is
asked for its view. If it still runs a rank on this node, `open` fails, since the two would share a directory. Otherwise the record is
passed by and replaced. The case failed before and passes now.

**Cost.** A rank waits up to 2 s for a silent job of another secret on its host's record.
