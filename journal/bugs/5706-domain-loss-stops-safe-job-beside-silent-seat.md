# The loss of one domain stops a `SAFE` job, if a silent node still has its seat

Rank: 2. Status: fixed. Tests: `cases.recovery.domain_loss_stops_safe_job_beside_silent_seat`.

**Found by** a model testing the core on real processes, at f119590d.

**How it showed.** Seven nodes lie in domains of three, two and two. One of a small domain falls silent. After 30 s its copies are rebuilt, and `status` says `SAFE`. If the domain of three dies just then, no key can be written any more, and `recover` asks for `--accept-old-values`. Five seconds later the job survives it. The case has one or two seconds in which to strike, so a slow repair can hide the fault from it.

**Promise.** A job outlives the loss of a domain unaided, counting the failures since `status` last said `SAFE`.

**Cause.** `status` shows six of seven seats up. `CouncilUpkeep::better_council` keeps a silent seat that no other node can take for 31 to 32 s, which is longer than repair waits. And `Safety::is_council_short` asks only whether the seats outlast two crashes, not a domain.

**Fix.** The council counts as short, and the job as `DEGRADED`, while a seat is silent, the loss of one domain would cost its majority, and another seating would outlast that.
