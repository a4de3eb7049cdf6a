# Under PBS or Flux, a pause of the first host ended all restarts

Rank: 2. Status: fixed. Tests: `cases.members.pause_of_first_host_ends_restarts`, `batch.Dispatch.AFailedMemberWaitsWhileTheStepManagerIsInDoubt`.

**Found by** a model testing `launch` as a lab would use it.

**How it showed.** The first host paused for 8 s. From then on one failure gave a member up.

**Cause.** Any takeover from the script counted as the loss of its host. Slurm's `enable_stepmgr` had the same rule.

**Fix.** [One judge of a node](../one-judge-of-a-node.md). Whether steps can start follows that host's present health. While it is in doubt, failed members wait.
