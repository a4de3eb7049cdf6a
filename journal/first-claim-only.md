# A store saves in a series only while its first claim stands

**The problem.** Bugs [2548](bugs/2548-archived-series-lets-second-job-in.md), [2764](bugs/2764-renamed-series-lets-second-job-in.md) and [3180](bugs/3180-ousted-job-takes-archived-series.md) had been narrowed again and again, and their cases still failed.
A store saved unless it found a successor, so a directory that had been moved or emptied gave every store a right. Each fix kept the evidence in one more place: a claim that was [made again](claims-are-kept-up.md), a local socket, a notice in the other job's directory, and lists of earlier launches and tenants in the view.
And whichever store lost the race also lost its last snapshot.

**The rule.** A store adds to a series only while the claim that it made at its start is there. A start removes all other claims, and nothing makes one again.
A store without its claim saves in `detached-LAUNCH/` within the directory, and a resume or reader of that directory is refused until the user chooses. So nothing picks between two histories, and both are on disk.

## Options

| Option | Verdict |
|---|---|
| Keep the evidence in yet another place | Each place can be moved, hidden or hung. The last two tries caused bugs 3460, 3461, 3464, 3345 and 3543 |
| The rule, but a store without its claim fails | A `mv` would cost a healthy job its data. Not built |
| **The rule, with detached series** | Chosen. The first prototype (8af9aee7) passed 111 of 119 series cases: three were other open bugs, and five asserted the old mechanism |
| A failed start gives the claim back | It would spare a paused job. But that is a claim made again, and a start that is killed gives nothing back. Not built |
| Let an ousted store's last ranks recover by themselves, and save | The remains of a run that was given up would then stop its chain. They do so only if no other store has a claim, as after a plain move. Otherwise `close` fails and says why |

## What each part gains

| Part | Without it |
|---|---|
| No claim is made again | The two `unseen_ousted` cases fail, as at 3d83c52e |
| Detached series | The job that loses has no last snapshot: `moved_series_loses_a_jobs_writes` and the two `paused_job` cases fail, as at 3d83c52e |
| The refusal is in `newest_entry` | The prototype had it beside the check of names. A requeue reads the series that a program chose without that check, and a respawn asked only for its own launch (read) |
| A save that loses its claim halfway begins again, detached | `holdfast snapshot` and the emergency save, which try once, would fail (read) |
| A start removes only the claims that it listed after making its own | A start that was paused there would oust a healthy job that came later, and both would be detached (read) |
| A claim ends by a rename | Removing it needs the right to write in it, which a colleague who carries a series on may lack (read) |
| No claim is withdrawn | A rank 0 that failed alone would detach its job for good. It also deletes three methods of `Tenancy` |
| A claim that cannot be read gives no right | The prototype took any error but "no such file" for a claim |
| A detached store's named snapshot has no origin | It would seem older than its successor's, which descends from the same launch (read) |

The owners of a series (`claim_keeper`, `tenancy`, `outset`, `series`, `series_entries` and `series_fence`):

| | Lines | Constants | Of those, times |
|---|---|---|---|
| 3d83c52e | 1,593 | 13 | 8 |
| The prototype | 1,333 | 12 | 5 |
| Now, with [bug 3600](bugs/3600-resume-passes-over-broken-snapshot.md) | 1,399 | 12 | 5 |

The view loses two lists. The saving rank no longer reads two files a second.

## What failed

**A new job ousted a healthy job of the last release.** Removing the two lists changed the view, and a view that could not be decoded counted as silence. The old job then lost its last snapshot.
That showed only when two live jobs of the two builds were tried by hand. Any answer now counts, and the new job is refused. The other way round the old build still takes over, and the new job saves detached.

Resuming was never affected: in ten runs that took turns between the builds, two of them killed, each read the last one's count.

**A wrong guess.** The claim's own folder seemed enough. But writing the store's record makes its folder, so a paused rank could make its claim again. That is why the claim counts only with the folder `held` in it.

## Cost

- After a move under a running job, or an overlap of two jobs, the next resume needs the user's choice.
- A second job may open in a moved directory, also on the first one's host.
- A start that fails detaches a paused job.
- A store that finds no room for a claim takes the last one's by a rename. If there is none, it is detached.
- One hidden folder stays in the series.

NFS and Lustre were not run.

## Second reading

A model that had not written this tried it on real processes, on one host.

| Tried | Result |
|---|---|
| 200 random orders of up to 16 starts, pauses, kills, saves, closes, moves and copies of a backup over the directory, with jobs of one rank | 3 lost a job's saved write in silence ([bug 3820](bugs/3820-backup-gives-claim-back.md)). With the fix none did: 89 had every write, 71 were refused, and 40 saved nothing. None was refused without a move under a job or a start beside a paused one |
| 49 kinds of damage to the newest snapshot, through `get`, Python's `open_snapshot`, a restore and a resume that keeps one snapshot | None gave an older value. The 22 that touched its keys or name were errors, and pruned nothing. The 27 in its labels gave the newest value |
| A respawn, and a requeue, after another job had carried the series on | Both saved over that job's work ([bug 3821](bugs/3821-restarted-job-saves-over-successor.md)) |
| Another user's claim | It worked, but not with the sticky bit ([bug 3822](bugs/3822-sticky-series-refuses-colleague.md)) |
| A start on a disk with no inode left | It took the last job's claim, and saved in the series once there was room |

The wrong guess behind the first two bugs was that a claim says everything. A copy can bring one back, and a restart makes a new one, so both must also look at what others have saved.
