# Fencing a series

The order of claiming and publishing below still holds. [One rule](first-claim-only.md) has replaced the search for a successor, the notices, and the failure of the store that loses.

A store that was silent for 5 s counted as ended, and nothing stopped it when it woke. Silence cannot be told from a loss of power, after which the next run must start unaided. So silence now decides only which store fails.

| Option | Verdict |
|---|---|
| Numbered claims by exclusive creation, and restores prefer the highest | A new field in snapshots, and a file that stays in the series. A saver that is paused between its check and its rename still closes well, unsaved |
| Keep each claim for the store's life | At first judged needless, as a snapshot names its store's directory. But others may not see that directory (bug 2450), so the claim now stays, with the store's record |
| Refuse to start without a claim | A full disk would stop a job that could save later |
| **The newcomer claims, and then removes others' partial directories. A saver stages, and then looks for a successor** | Whichever is second sees the other, and a removed directory cannot be renamed. No format changes |

A saver also removes others' partial directories before it publishes, which settles two stores that both lack a claim.

**What failed.** The first version lost 3 of 86 trials of `rival_starts_at_each_file_operation`. The store was paused between choosing its source and noting the series' highest number, so a whole rival's run counted as older than its start.
It now fails its `open` if anything was published in between.

A series can be moved with all that shows a takeover, so the newcomer also leaves a notice in the other's `HOLDFAST_DIR` ([bug 3180](bugs/3180-ousted-job-takes-archived-series.md)).

The look at the last store and `refuse_if_being_closed` stay. They make the newcomer the one that fails, which has no work to lose.

## Snapshots under other names

Only `snapshot-NUMBER` has an order. Loading another name by its time could give a job a different store's data, as any store may save one there. So it is refused if it may be the newest.
A snapshot of the same line of runs is ordered by the number in its origin. One with no origin always may be, as a copy changes the times of files.

A model that tested the first version found that numbers are drawn again after a roll-back by hand, and that copies reorder times (bugs 2440 and 2443). Both had been seen while designing it, and wrongly judged too narrow.
