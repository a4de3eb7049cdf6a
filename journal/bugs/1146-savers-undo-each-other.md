# The saver and its deputy could end each other's save

Rank: 1. Status: fixed. Tests: `snapshot.Save.OnlyTheNextSaverRemovesThePartialOfASaverThatSeemsStuck`.

**Found by** reading the code for more causes like that of bug 1140.

**How it showed.** It was not seen in a job.

**Cause.** A saver in a slow sync does not touch its partial directory, so the deputy removed that as abandoned, even with every file finished. And a saver that had hung for five minutes gave the last snapshot up, which closed the job under a deputy that was still writing it.

**Fix.** Only the job's next saver removes a saver's partial directory. A hung saver gives up after ten minutes in which no save has been under way. The second has no test in the suite, as it takes over ten minutes.
