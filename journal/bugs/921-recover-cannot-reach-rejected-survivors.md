# `recover` could not reach survivors that a firewall had made look dead

Rank: 2. Status: fixed. Tests: `cases.recovery.recover_cannot_reach_rejected_survivors`, `bootstrap.OneJob.TheRecordListsSuspendedHoldersUntilTheyAreGone`.

**Found by** a model testing the core.

**How it showed.** Connections between two domains were rejected for 1 s, and the larger one died. The other had every key, but `recover` said "all of its ranks have ended".

**Cause.** The job's record left out the ranks that were taken for dead, and without a council nobody writes it again. With 64 or more ranks up, it left out the silent ones too.

**Fix.** The record lists a suspended rank while a range names it as a holder and it is not known to be gone. In a large job these compete for the 32 further contacts of [bug 33](033-recover-cannot-reach-survivor.md). They are not in the sample, and are dialed last.

**Test.** The case fails before the fix. The unit test was not run without it.

**Cost.** If such a holder's machine is off, a search for the job waits for it as for a silent rank.

**Left as it was.** A rank that is taken for dead and that no range names is not listed. The job has gone on without it, and the port of one that crashed long ago may belong to another program.
