# If the batch node was lost in a script's first stage, the rest never ran, and the events gave exit code 0

Rank: 3. Status: fixed. Tests: `cases.launching.lost_batch_node_drops_later_stages`, `cases.series.requeue_for_lost_script_fails_next_stage`.

**Found by** a model testing the operator's tools, by following the runbook.

**Cause.** The script dies with its node. The node that took over always cancelled the job once the ranks had ended, as if `launch` were the script's last line.

**Fix.** Unless `launch` was started by `exec`, the message says that the rest may not have run. With `--requeue`, and ranks that succeeded, the job is requeued, and the script runs again.

**What failed.** The first fix did not note that the stage had succeeded, as only the script's own `launch` did. A model that tried to break it found that an unnamed next stage was then refused, as perhaps meant to carry that one on.

**Cost.** The stage that had finished runs again, from its newest snapshot if it has one, also if nothing followed it. Without `--requeue` the rest cannot be run, as the script may not bear a second start.
