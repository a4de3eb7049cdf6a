# A job that has lost its series takes it from a healthy later job, once the directory is moved

Rank: 1. Status: fixed. Tests: `snapshot.Series.AnOustedStoreSavesApartAndTheUserMustChoose`, `cases.series.unseen_ousted_job_takes_emptied_series`, `cases.series.ousted_job_takes_archived_series`, `cases.series.ousted_job_saves_in_emptied_series`, `cases.series.unseen_ousted_job_takes_archived_series`, `cases.series.job_forgets_that_it_was_ousted`.

**Found by** a model testing the fixes of series, starts and restarts.

**How it showed.** A paused job lost its series to a second, which closed. A third carried on, and the first woke. When the snapshot directory was moved to an archive, the third job's `close` failed, and the first saved its old state there. It showed in 4 of 4 runs, once more without the script's short pause of the third job, and in 0 of 4 controls. It did not show at 1a94ae0c (one run). The promise: a job that was taken over can never save there.

**Cause.** All that showed the takeover was in the series, and moved with it. In the empty directory the ousted job and the rightful one saw the same, and the quicker won.

**First fix, undone.** A keeper that has seen the takeover makes no claim again. That missed a job which woke only as the directory was moved, and any save.

**Second fix, undone.** A store that opens leaves a notice in the `HOLDFAST_DIR` of the one that it ousts, and every claim and save of that one looks there. The notice is void only while the series shows that its writer died unsaved.
The second and third cases fail before and pass after.

**Undone.** For a directory that the successor cannot see, the keeper held the series open, and checked the fence in it after a rename. That made healthy jobs give their series up (bugs 3460 and 3461).

| Way, not built | Why not |
|---|---|
| Only hold the series open | A move to another file system removes it, and `holdfast snapshot` holds nothing |
| Order stores by the time of their launch | A store that is starting would beat a healthy one that makes its claim again |
| Undo the fix of bug 2764 | Any move would let a second job in |

The second fix failed if the successor could not write in that `HOLDFAST_DIR`, as the two `unseen_ousted` cases showed.

**Fix.** [A store saves in a series only while its first claim stands](../first-claim-only.md). Nothing has to show the takeover, as an empty directory gives neither job a right. Each saves in a folder of its own, and a resume is refused until the user chooses. The notices are gone.

**Cost.** As for [bug 2764](2764-renamed-series-lets-second-job-in.md).
