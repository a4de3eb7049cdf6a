# Under Flux, a start that waited in the queue held up all later ones for good

Rank: 2. Status: partly fixed. Tests: `cases.members.flux_queue_holds_up_every_restart`, `cases.members.flux_queue_holds_up_unwatched_members`.

**Found by** a model that compared the launcher with the sources of PBS, Flux and MPICH.

**How it showed.** On a stand-in with Flux's default queue, a member's start waited for a host. `--hung-after` restarted the member, but each new start queued behind the first, and the member was given up.

**Cause.** Killing `flux run` does not cancel its job.

**Fix.** A restart first cancels the member's pending jobs, which it knows by the ticket in their commands. A process of an outdated attempt that starts all the same exits at once. The three commands of Flux that this uses have been run only against the stand-in.

**Open.** Only `--hung-after` ends the wait, as for any member that never attaches. Without it the queue stays blocked, which the second case shows.
A fixed limit on the wait was weighed and not built: it would also blame the members that queue behind.
