# With `HOLDFAST_DIR` full as the ranks ended, a rank's exit code 7 became the job's 0

Rank: 1. Status: fixed. Tests: `cases.launching.full_directory_hides_failed_rank`.

**Found by** a model testing the operator's tools. It showed in 1 of 6 runs at a random moment, and in every run when timed.

**Cause.** No node could write its report. With no store left to ask, the supervisor took them all for lost, and a lost node's exit codes do not count. The first round
that could write again ended the job.

**Fix.** A round in which the supervisor cannot write the roster begins every node's silence afresh. Once there is room the nodes report, with their exit codes.

**Considered.** Always counting a lost node's failure. Ranks that die with a rebooting node fail too, and the job is meant to outlive that.

**Cost.** While the directory is full, only the store or Slurm can show that a node is lost. The job still ends only once there is room.
