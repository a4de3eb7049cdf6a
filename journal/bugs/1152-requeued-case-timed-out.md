# A test's requeued job did not end in 90 s

Rank: 2. Status: open. Tests: `cases.launching.slow_controller_stalls_requeue`, `cases.snapshots.batch_node_set_down_is_not_saved`.

**Found by** a model reviewing the design, in one run of the whole suite at b9d89b05. No log was kept. [Bug 834](834-requeue-skips-step-between-stages.md) notes a like failure.

**The cause is not known,** nor whether it is in Holdfast or in Slurm. These were tried at b9d89b05, on three cores, most beside a build:

| Guess | Trial | Timeouts |
|---|---|---|
| Load | The case's commands, up to 14 at a time | 0 of 326 |
| A race | Daemons, tasks and ranks paused at random for up to 2 s | 0 of 84 |
| Slurm's periodic scheduling meets the requeue | The job submitted 6 to 48 s late | 0 of 9 |
| The job is released in the second in which it ended | No wait before the release | 0 of 2 |
| A slow node | One `slurmd` paused for 6 to 14 s, at the kill or at the new start | 0 of 5 |
| A slow controller at the new start | Paused for 6 s | 0 of 1 |
| A slow controller at the kill | Paused for 12 s | **1 of 1**, at 62 s |
| Load, at b48d02a9 | Three at a time on three cores, with a load average near 200 | 0 of 12, in 23 to 27 s |
| Two slow nodes | Two idle nodes paused until Slurm set them down, which took 26 s | **1 of 1**: the requeued job was still waiting for nodes after 20 s |
| The neighbour table, which all namespaces share | Its limit on that machine is 262,144 | |

With the slow controller, Holdfast had asked for the requeue, and Slurm still showed the job as `COMPLETING` long after the controller woke.
So a stalled controller, as on a disk that other tests fill, can give such a failure. Nothing shows that it gave the one that was seen.

A Slurm case that times out now prints the last lines of every log.

The first test stalls the controller for 12 s as it ends the job, with a `KillWait` of 10 s. In its first run the job stayed `FAILED`, and no task had asked for the requeue.
That led to [bug 2640](2640-slow-squeue-leaves-ending-job-unsaved.md).

A sister case timed out once, with twelve cases on two cores, and its logs were kept. Holdfast had saved and requeued the job. One `slurmd` then missed the notice of its prolog, gave up after 20 s and was drained, so Slurm requeued the job again, with its wait of two minutes.
That failure was Slurm's.
