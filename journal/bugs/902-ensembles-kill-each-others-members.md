# Of two ensembles side by side, a member that restarted killed the other's of that number

Rank: 2. Status: fixed. Tests: `cases.launching.launch_runs_beside_another`.

**Found by** a model that tried two launches at once in one script, each with its own `HOLDFAST_DIR`.

**How it showed.** One member's failure became seven, and an ensemble exited with 137.

**Cause.** A member that restarts cancels what is left of its last step, which it finds by name. That was `member-N` in every launch of the job.

**Fix.** A second launch is refused ([bug 833](833-launch-ends-job-under-another.md)). The first fix put a hash of the noticeboard in the name, and went when that rule came.

**Test.** Its own case cannot be set up now. This one checks the refusal.

**Cost.** That of bug 833.
