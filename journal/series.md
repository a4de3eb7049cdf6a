# A series knows whose it is

Rotation used to trust names: the highest numbers stayed, whoever had saved them. So a store that started empty by mistake (bugs 53 to 55), or that should have been dead (bug 64),
removed the good snapshots within two saves.

Each snapshot of a series now has an [origin](../docs/snapshot-format.md#the-origin), which format 1 ignores. It is written into the partial directory first, so a leftover has an owner too.

| Question | Rule |
|---|---|
| What may a job remove? | Its own launch's snapshots, the one that it resumed from, and that one's ancestors |
| Which is newest? | The highest number. It is drawn before the cut, so that snapshot has all that was acknowledged before any other was asked for |
| What does a requeue take? | The newest of its [stage](#which-snapshot-a-store-resumes-from) |
| May a store start in it? | Not while the store that it names answers ([bug 740](bugs/740-nested-run-saves-in-jobs-series.md)) |
| When must a run stop saving? | When the series has something of a later run, numbered above all that was there at its own launch. That tells a requeue from an old job with the same ID |

## Options

| Option | Why not |
|---|---|
| One ID for a whole line of runs | A job that goes back to an older snapshot would remove the newer ones, from which it does not descend |
| An index or a lock file in the series | It can disagree with the directories, does not travel with a copied snapshot, and breaks scripts that list the series |
| Take the next free number when the save ends | A slow save with an older cut would then come out newest |
| Fence an old run only by the new run's first snapshot | Until then it could remove the snapshot that the new run is loading. So the new run first leaves a claim |

## Which snapshot a store resumes from

Five pieces of code chose that snapshot, and about 35 bugs lay among them. A model's design review proposed four rules in their place, and hoped to save 900 lines:

1. Only an `open` that names no directory inherits the job's settings.
2. A second `launch` needs `--stage`, which names a subdirectory.
3. A store always resumes from the newest whole snapshot of its series.
4. Each launch takes a numbered claim, and only the highest may save.

Some conditions came first. A job that resumes unaided must not be refused or start empty, even if it is requeued across an upgrade. `HOLDFAST_RESTORE` can name an older snapshot. A run that starts empty must not begin to resume in silence.

**None of the four keeps those conditions.** A blank cell means that the rule does not change that behaviour.

| At b9d89b05 | Rule 1 | Rule 2 | Rule 3 | Rule 4 |
|---|---|---|---|---|
| One launch resumes after a requeue, and a dead store from its own snapshot | | | | |
| A program that passes `dir` to `open` saves and resumes | Saves nothing | | | |
| A scratch store that is named by `HOLDFAST_DIR`, or a nested `holdfast run`, is private | Is refused, or takes the job's data | | | Stops the job's saves, with rule 1 |
| Two unnamed launches share a series, and resume separately | | Refused | Both get the last one's data | |
| A stage carries on from the last one through `HOLDFAST_RESTORE` | | Finds nothing there | | |
| A named stage is requeued across an upgrade | | Looks in a new folder | | |
| An interrupted stage passes over a rerun stage's newer snapshot | | | Loses its work | |
| The script names a new series in each run, and resumes | | | Starts empty, if it is the only rule | |
| A job with no `HOLDFAST_RESTORE` starts empty in a used series | | | Resumes | |
| `HOLDFAST_RESTORE` names an older snapshot | | | Is ignored | |
| A second job is refused while the first runs | | | | The first can no longer save |
| A requeued run stops the saves of the run before | | | | |

Each rule was also built alone, roughly, and run once against the 62 cases in `tests/cases/series` that pass.

| Rule | Cases that failed | For example |
|---|---|---|
| 1 | 13, two of them only as `serve` names its directory | `nested_series_of_second_store_starts_empty`, `nested_run_takes_requeues_snapshot` |
| 2 | 11, counting its refusals | `stages_share_a_series`, `requeue_skips_step_between_stages` |
| 3 | 11 | `requeue_overrides_second_open`, `reused_job_id_resumes_old_job` |
| 4 | 3 | `run_beside_a_rank_saves_in_jobs_series`: the job's next run had the other store's data |

### The rules that were kept

The reading showed a different fault. A stage's identity was kept only in the job's folders, and was otherwise inferred from the order of snapshots. That gave stores the wrong data (bugs [1410](bugs/1410-cleared-folder-mixes-stages.md), [1411](bugs/1411-launch-loads-srun-step.md) and [1412](bugs/1412-restart-loads-earlier-stage.md)).

| Rule | Where |
|---|---|
| Each snapshot [records](../docs/snapshot-format.md#the-origin) the `launch` or `run` that started its store, and the stage. A program learns that from its variables, or else from a mark that `launch` keeps in `HOLDFAST_DIR` while it runs | `config/store_owner`, `snapshot/save` |
| A store that carries one on takes the newest whole snapshot with its own identity. Any other starts as it is told | Within a run, `newest_own` in `policy/outset`, in place of three searches. Across a requeue, `tools/batch/snapshot_owners` |
| If the newest candidate may or may not be its own, it is refused | The same |
| A store that is opened beside the job's does not inherit the series | `config/options`, `api/open_stores`, `tools/launcher/nesting`, as before |
| A series has one running store, and only a requeue displaces it | `policy/tenancy`, `claim_series`, as before |

`launch` still chooses after a requeue, and not rank 0, because the manual promises the choice in `HOLDFAST_RESTORE`, and a container may pass on nothing else.

Two things count as one identity by definition: two launches with the same job ID and `--stage` name,
and a launch and the only store that saved in its series while it ran.

### The first try

The first version had no mark and no refusal. A container's snapshots then recorded no stage, just like an `srun` step's, so `launch` gave two answers: one in `HOLDFAST_RESTORE`, and another in variables that a container would hide.
Of 29,500 simulated calls of `open`, 70 still got another store's data, or 187 with folders removed. 11 of 4,000 scripts newly started empty or from an older snapshot. A second model reviewed it, and replaced the two answers.

| Also considered | Why not |
|---|---|
| Refuse every snapshot that has no owner | No job would resume across the upgrade |
| Keep the mark in the series | It needs room there, and shows in scripts' listings |
| Note the series' newest number at every exit of `launch` | At a requeue `launch` exits at once, and its ranks save afterwards. So the number is noted only if they have ended |
| Compare a snapshot's time with the requeue's | It rests on the clocks of three machines |
| Refuse all restarts that have neither a record nor an owner | Built. It refused 100 scripts that resume rightly. Taking a store that died in the same directory and run refuses none of them |

### What is refused

Each of these resumed at b9d89b05 by a guess, which was wrong for the job in the second column. None applies if `HOLDFAST_RESTORE` names the series.

| Refused | As it looks just like |
|---|---|
| A snapshot with no owner, from a run whose launches are not on the list | A step before the first launch |
| An unnamed launch with new arguments, or a repeated one, when the list is lost. With the list it was refused already | Another stage |
| A launch that had unrelated stores in two directories, neither of them `HOLDFAST_DIR` | The same, with the other store as the one that matters |
| A store in `HOLDFAST_DIR`, if its stage's snapshot is of a store elsewhere | A scratch store's snapshot |
| If `launch` and its tasks were all killed at once, a wrapper that hides `launch`'s variables, its `HOLDFAST_DIR` and `SLURM_JOB_ID` | A wrapped step of the next run |
| After such a kill, a wrapper that hides `launch`'s variables, `SLURM_JOB_ID` and `HOLDFAST_RESTARTS`, if the script sets `HOLDFAST_DIR` | A wrapped step that found the old mark |
| A store with neither a note nor an owner, after the upgrade or such a kill. It still resumes if it met in `launch`'s default directory, or if it knew its job and its launch was killed with that or is an unnamed `exec` | A step after a launch that had failed |
| Restarts with no record, outside `launch` and `run`, if the newest snapshot is of another directory or of a store that had closed | Restarts that failed before their first `open` |

### The code grew

The aim of fewer mechanisms was missed. These files had 2,179 lines, and now have 2,627: `outset`, `tenancy`, `open_stores`, `options`, `launch_variables`, `store_owner`, `earlier_runs`, `snapshot_owners`, `stages`, `job_directory`, `nesting`, `series` and `series_entries`.
Each save also syncs one more small file.

| Cannot go | As it is needed for |
|---|---|
| Inferring an owner from notes and order | Snapshots of b9d89b05, and programs that cannot see `HOLDFAST_DIR` |
| The list of stages | A new series in each run, the refusal of a stage in doubt, and whether a stage had ended |
| The notes | A series that only the program knows, and which `open` is a run's first |
| The mark of e3f1ec6 | A requeue across that upgrade. It has [since gone](going-back.md) |

### Comparing the two versions

4,000 random batch scripts were simulated with `tests/batch/fake_script.h`, on b9d89b05 and on this code. Each had up to four launches or steps and two requeues, with seven kinds of wrapper, side stores, skipped stages, dead stores and lost batch nodes.
They favour odd cases, so these are not rates in real use. The simulation has no pruning, full disks, reused job IDs or `exec`. The second figure of a cell is with the list or the notes removed between runs.

| | b9d89b05 | Now | Upgraded at the first requeue |
|---|---|---|---|
| Calls of `open`, of about 29,500, that got another stage's or step's data unasked | 377, 1,149 | 0, 0 | 38, 38, all before the upgrade |
| Those that got their own program's side store's | 234, 302 | 1, 1 | 0, 0 |
| Scripts in which a store that had got its own stage's data is now refused | | 82, 174 | 494, 804 |
| Scripts in which a refused store now gets its own data | | 116, 98 | 86, 53 |

The last two rows count each script's first difference only. Up to that point, no empty start became a resume, and no store went back to an older snapshot of its own.

- The one side store had been restored from its stage's own store, and its script gave two launches one name.
- In three scripts of each kind, restarts with no record no longer take the snapshot of an earlier launch with the same name or command. They begin as their own first `open` had.
- Of the 82 refusals, 57 had a wrapper that hid `HOLDFAST_DIR`, and 6 one that hid the job and the restarts. The five others that were read had two lines with one name or command.
- Refusals across the upgrade are mostly of programs that name their own directory, or are wrapped. The changelog has that step.

With the tests' Slurm, three new cases show the faults at b9d89b05, and passed ten runs each on a busy machine. No older case was changed.

### Tried from outside

A model that wrote none of this code played 30 ordinary batch scripts on the tests' Slurm, each with two requeues. They had stages, chains, `srun` steps, side stores, containers, respawns after all ranks died, and cleared folders.
Each ran on b9d89b05, on this code, and with an upgrade at the first requeue.

| Scripts | Result |
|---|---|
| 4 | A store that was opened before the job's took its snapshot, in both releases. That is [bug 1850](bugs/1850-first-store-prunes-jobs-snapshot.md), now fixed |
| 1 | The same in a chain made `open` fail, in both releases. That is [bug 1851](bugs/1851-first-store-prunes-chains-snapshot.md), which is open |
| 6 | Both releases refused them: an unnamed launch with new arguments or a new working directory, or two stores that save in one series at once |
| 1 | Only this code refuses it: a scratch store and then the job's, both outside `HOLDFAST_DIR`. At b9d89b05 the job's store resumed, but the scratch store got its data too |
| 4 | Refused only across the upgrade: two pass `dir` to `open`, and two remove `HOLDFAST_DIR`. The changelog had not named the second kind |
| 14 | Resumed rightly in all three ways |

So the aim that no requeue which resumed unaided is now refused was missed for five. Each refusal names the snapshot, and removes nothing.

### What Slurm does at a requeue

Nine more scripts, none with `exec`, showed that Slurm kills `launch` before it can note its exit ([bug 1856](bugs/1856-launch-is-killed-before-its-note.md)). Each was requeued twice while its store ran, and played once for each cell.
All nine resume at b9d89b05.

| The ranks | Before the fix | After | Upgraded from b9d89b05, before | After |
|---|---|---|---|---|
| Are not wrapped | Resumed | Resumed | Resumed | Resumed |
| Pass `dir` to `open` | Resumed | Resumed | Refused | Resumed |
| Have a clean environment | Resumed | Resumed | Resumed | Resumed |
| The same, and the script sets `HOLDFAST_DIR` | Refused | Resumed | Refused | **Refused** |
| The same, with Slurm's variables | Resumed | Resumed | Refused | Resumed |
| Have a clean environment and their own `HOLDFAST_DIR` | Refused | Resumed | Refused | **Refused** |
| The same, with Slurm's variables | Refused | Resumed | Refused | Resumed |
| Meet in a directory that the script removes in each run | Resumed | Resumed | Refused | **Refused** |
| Open a scratch store and then the job's, both outside `HOLDFAST_DIR` | Refused | **Refused** | Refused | **Refused** |

**So the aim is still missed:** for one script, and for three more if Holdfast is upgraded between two runs of the job. What b9d89b05 left for those three looks just like a step's snapshot, and to take it would bring back [bug 1411](bugs/1411-launch-loads-srun-step.md).
The last script resumed only by giving the scratch store the job's data too. Choosing a snapshot by its store's directory would serve it, but a program whose directories change in each run would then start empty in silence.
The refusals of bugs [844](bugs/844-chained-job-is-refused.md), [846](bugs/846-look-at-series-outlasts-the-start.md) and [1851](bugs/1851-first-store-prunes-chains-snapshot.md) are not new: their cases fail at b9d89b05 too.

The 4,000 simulated scripts were then compared again. Still no `open` got another stage's or step's data unasked. New refusals fell from 82 and 174 to 47 and 158, and across the upgrade from 494 and 804 to 479 and 795. The simulation has no noticeboards, so it leaves out that rule.
In 12 scripts a launch now starts empty where it used to resume. Each gives one name or command to two launches, of which only one meets in `HOLDFAST_DIR`, so the fix of bug 1850 takes the other's store for a side store.
