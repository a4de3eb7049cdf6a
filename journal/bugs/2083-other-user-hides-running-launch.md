# Another user's connections make a running `launch` pass for gone, so that a second runs beside it

Rank: 3. Status: fixed. Tests: `cases.guards.other_user_hides_running_launch`, `runtime.Presence.IsSeenWithAFullBacklog`.

**Found by** a model testing the guards against other users, at 1a94ae0c.

**How it showed.** The visitor sends nothing, and has ended before the second launch begins. The signs between a node's tasks and the hold on SIGTERM use the same class; this script does not try those.
Promise: docs/startup.md (only the job's user takes part), and the refusal that launching/launch_runs_beside_another tests.
With --control the visitor connects only 100 times.

**Cause** (read; the control shows that the number decides): a Presence (src/runtime/presence.cpp) never accepts, so each connection stays in its backlog for good, even once closed. When that is full, connect fails with EAGAIN, which PresenceWatch::exists takes for a name that nobody holds.

**Fix.** A watcher that cannot connect reads the name and its owner from the kernel's list of sockets ([strangers](../strangers.md)). The case and its control exit with 0.

**Cost.** One netlink query for each look at a name that nobody holds. Older kernels are [bug 2124](2124-old-kernels-hide-socket-owners.md).
