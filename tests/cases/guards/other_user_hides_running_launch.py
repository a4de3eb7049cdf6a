"""Once another local user has connected often enough to a launch's local socket, the launch passes for
gone: a second launch of the job runs beside it, though either may requeue or cancel the job.

The visitor sends nothing, and has ended before the second launch begins. The signs between a node's
tasks and the hold on SIGTERM use the same class; this script does not try those.

Promise: docs/startup.md (only the job's user takes part), and the refusal that
launching/launch_runs_beside_another tests.
With --control the visitor connects only 100 times.
Needs: root and Slurm. The cluster has a network namespace of its own, so the only local sockets that
the visitor can see or reach are that cluster's.
"""

# Needs: slurm.

from visited_launch import launch_twice

launch_twice()
