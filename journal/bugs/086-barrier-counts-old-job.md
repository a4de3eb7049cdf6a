# After a restore a barrier counted the old job's arrivals

Rank: 1. Status: fixed. Tests: `cases.coordination.barrier_counts_old_job`, `recipes.JobBarrier.ARestoredJobCountsNoArrivalOfTheOldOne`.

**Found by** a model testing the ensemble calls.

**How it showed.** A barrier opened for one rank alone. In a smaller job Python got `[0, 1, 2, 3, 0, 0, 0, 0]`.

**Cause.** Its keys did not name the job, and the bindings trusted a size that they had no room for.

**Fix.** The keys have the job's first generation, which every restore raises. The barrier's three bindings clamp the size. The unit test fails on the
old code.

**Cost, limits and options.** A rank that comes to a barrier which only the old job has passed now waits for the others. A name leaves one key for
each job.
