# Leavers hold up a job that has too few other ranks

A job was as small as it would become from the moment that its ranks asked to leave. A crash then stopped keys or lost the last snapshot while most ranks still ran (bugs 260, 1853, 2551).

The options were weighed by reading. Only the chosen ones were built.

| Option | Outcome |
|---|---|
| Lower the floor for a rank that is proved dead | Rejected. One early leaver would let later crashes take acknowledgements below three nodes, unasked |
| **A list takes leavers on, if the others cannot meet the floor** | Chosen. The old rule feared a race with the leaver's exit. But it exits only in a view that has it dead and lists it nowhere, and no list takes the dead |
| Keep the last five nodes until the job closes | Rejected. `leave` would become `close` in every small job |
| Only keep the leavers' seats | Not enough: in one of the four lost jobs every copy had moved to the rank that died |
| **The last five nodes' leavers wait 5 s, and the last three's for a save** | Chosen, for jobs that save themselves. Ranks that end together reach the seal with five seats and three copies, and save once |
| Wait only below three nodes | The first guess. A council of three does not outlive two crashes |

`recover` must know which of the dead could have been in a list that no survivor saw. So a leaver whose departure is confirmed is listed anew only if no view has had it dead since ([bug 2681](bugs/2681-once-paused-leavers-take-no-copies.md)). Such leavers keep seats too ([bug 2940](bugs/2940-crash-in-safe-job-of-leavers.md)).

In random jobs of 5 to 10 ranks that end with one or two crashes, 4 of 302 lost their last snapshot before, and 0 of 273 after.

The wait for a save is gone: [the leavers that writes need now stay](only-recover-lowers-the-floor.md).

## Three checks made strict again

A model that checked earlier changes to tests found these looser than what they replaced.

- `ListRules` let a thin list drop any member that the view called log-only. It now also demands that every process with the rows has ended, is listed, or was given up by a recovery.
- "Unsafe put" counted any leaver that had not been let go. It now first asks the old question, without leavers. They make up the rest only if no keeper has failed, and the range may then let none go that the block needs.
- `StrandedFiller` has its first scenario again, and the later one is `StarvedReserves`. As reserves are now recalled, the first checks that the range was stranded at some moment of its 5 s, not at their end.
