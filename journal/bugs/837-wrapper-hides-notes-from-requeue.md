# If a wrapper passed the ranks only the manual's variables, a requeued job started empty

Rank: 1. Status: fixed. Tests: `cases.series.wrapper_with_listed_variables_requeues_empty`.

**Found by** a model testing the operator's tools, with `env -i` in place of a container. e3f1ec6 resumed such a job, so the rules for stages caused this.

**Cause.** A snapshot was known as a stage's own by a note, whose file the ranks learn from a variable that the manual does not name, or else by its batch job ([bug 159](159-requeue-misses-programs-series.md)). Such a wrapper hides both.

**Fix.** A snapshot that names no batch job belongs to the last launch that began in its series before it, if that launch has noted no store. That was the rule already for one that names this job.

**Not built.** The supervisor could note the store that it sees, but it looks only once a round, and would write to a file that `open` reads.

**Cost.** If a launch never opened a store, and a job outside Slurm then saves in its series, a requeue resumes from that, as with e3f1ec6.
