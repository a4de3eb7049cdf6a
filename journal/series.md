# A series knows whose it is

Rotation used to trust names: the highest numbers stayed, whoever had saved them. So a store that started empty by mistake (bugs 53 to 55), or that should have been dead (bug 64),
removed the good snapshots within two saves.

Each snapshot of a series now has an [origin](../docs/snapshot-format.md#the-origin), which format 1 ignores. It is written into the partial directory first, so a leftover has an owner too.

| Question | Rule |
|---|---|
| What may a job remove? | Its own launch's snapshots, the one that it resumed from, and that one's ancestors |
| Which is newest? | The highest number. It is drawn before the cut, so that snapshot has all that was acknowledged before any other was asked for |
| What does a requeue take? | The newest with its batch job's ID |
| May a store start in it? | Not while the store that it names answers ([bug 740](bugs/740-nested-run-saves-in-jobs-series.md)) |
| When must a run stop saving? | When the series has something of a later run, numbered above all that was there at its own launch. That tells a requeue from an old job with the same ID |

## Options

| Option | Why not |
|---|---|
| One ID for a whole line of runs | A job that goes back to an older snapshot would remove the newer ones, from which it does not descend |
| An index or a lock file in the series | It can disagree with the directories, does not travel with a copied snapshot, and breaks scripts that list the series |
| Take the next free number when the save ends | A slow save with an older cut would then come out newest |
| Fence an old run only by the new run's first snapshot | Until then it could remove the snapshot that the new run is loading. So the new run first leaves a claim |
