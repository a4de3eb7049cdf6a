# Resuming beside a rank that has left

A store starts only with all its ranks. If all died while one that had called `leave` still ran, the job stood still until that ended, so for ever if it waited for the others ([bug 750](bugs/750-living-leaver-blocks-resume.md)).

| Option | Verdict |
|---|---|
| End the leaver | It may be writing results that the snapshot lists as done |
| Let rank 0 start without the ranks that the launcher names | The design review's choice. But the layout needs each rank's site, and nobody leads the start if rank 0 has left, as a driver would |
| A thread in the leaver opens the store again | It has the right settings, but the program may exit under it |
| Start a plain `holdfast serve` in its place | Tried by hand earlier, and the job resumed. But it lacks the program's options, and hides the loss of the leaver's last writes |
| **A stand-in with the leaver's settings, which opens and leaves** | Chosen. The start protocol does not change, and any ranks may have left |

`leave` writes the process's settings into its mark in `HOLDFAST_DIR`. To `DeadStoreWatch` a leaver is then like a rank that has ended, and both launchers share `tools/launcher/stand_ins`.

**No false success.** A snapshot lists the processes that had left before its instant. If the stand-in finds its leaver there, nothing is owed. Otherwise the leaver's exit with 0 counts as a failure,
and the usual rules do the rest: the rank runs again, or the job fails if the store has closed. Every doubt, such as an unreadable list, falls on that side.
The list is a file of its own, since a new field in `origin` would make earlier releases refuse that.

**What failed.** The test kills the resumed store at once, while the stand-ins still hand their copies over. They were then the only ranks alive, and all leaving, so they closed the job and recorded it as finished.
Now a stand-in never records the end, so such a store counts as dead, and resumes again.

**Costs.** The stand-in loads its share of the snapshot and hands it over again, in the leaver's node's memory. A leaver that ends before the store has resumed runs again, as before.

**Left.** A process whose mark could not be written still holds the others up until it ends. So does a leaver whose lost write the others wait for, while it waits for them.
