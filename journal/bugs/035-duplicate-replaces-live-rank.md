# A duplicate start replaced a healthy rank on one refused connection

Rank: 1. Status: fixed. Tests: `cases.startup.duplicate_replaces_live_rank`, `membership.View.OnlyItsKernelsWordLetsAJoinTakeARankThatIsUpForDead`.

**Found by** a model testing membership.

**How it showed.** A rank was started twice, on a spare whose connections its node's firewall reset. The healthy process was put out of the
job.

**Cause.** The newcomer's word that the old port refuses was enough to take a rank that was up for dead.

**Fix.** A join no longer carries that word. It waits until the watchers have suspended the rank, unless its own kernel says that the old
process has exited. The case failed before and passes now.

**Cost.** A restart on another machine waits for detection, which has usually long happened.
