# Going back, and whose job it is

A requeued job took its newest snapshot, whatever that lacked, logged a line and exited with 0 (bugs 271 and 2035). It also took a folder
for its own unless something showed otherwise (624). Both took missing evidence for permission. Two rules now ask for evidence.

## A job goes on by itself only from a snapshot that has every acknowledged write

`HOLDFAST_SNAPSHOT_EVERY` and `launch --requeue` are each consent to go back: whoever asks for periodic snapshots, or for requeues, means to resume from one. There is no new option.

| What shows that a snapshot has every write | Verdict |
|---|---|
| It is sealed | Not enough. A store may have resumed from it, taken writes and died. The old log line missed that too |
| It is sealed, and its store holds the series' claim | The prototype. By reading, it misses a store that does not save itself, which makes no claim, and one whose claim a rerun stage has since replaced. `GoingBack.AlsoIf*` test both. It also refuses a finished stage for a later one's loss |
| **It is sealed, and is of the last store that the stage opened** | Chosen. The stage's notes name that store. The claim decides only without notes, and in a chain |

A launch counts as having had a store unless the job's record and the series' claims are as it found them. It notes those in `HOLDFAST_DIR`, so that clearing
that directory removes the evidence, and does not forge it. The first version compared them only at the next run, and so refused a launch that had failed before `open` if a later step opened a store
(`failed_launch_loads_next_step`). A launch now also compares them as it ends.

**No snapshot at all.** The prototype let such a job start from the beginning, as Slurm's other jobs do. But a job with no consent rarely has a snapshot, so that was the usual form of bug 2035:
`save_cut_short_starts_empty_unasked` shows it on 3d83c52e. An empty store is only the oldest state, and restarts already refused it. So it needs consent too.
This is the dearest part. A preempted job that uses the store as scratch space used to start over, and now fails until it is given a period.
A refused launch at first stayed on the list of stages, so a script that tried again seemed to begin new work, and started empty. It now takes itself off.

**All ranks die.** `--respawn`, or `HOLDFAST_RESTARTS` set by hand, is consent. But `launch` restarts an ensemble's servers without being asked, and those went back unasked (bug 3622).
Only the rank that chooses the snapshot knows that the store is dead, so `launch` tells it that there is no consent.
It does so by a variable, and by its mark in `HOLDFAST_DIR` for a rank whose wrapper hides the variable.

**A period that the program sets** is not in the script's variables. Its store notes it. A store that cannot see `launch`'s variables leaves no note, but a periodic snapshot shows the same.

## A requeued job takes for its own only what bears its token

| Way | Verdict |
|---|---|
| The submitting host, session and script, for a job with a comment of its own | Deleted. Two submissions from one shell have the same |
| A comment that differs proves nothing, nor does Slurm's silence | Deleted. The first now refuses, and the second is waited out for 5 minutes and then refuses |
| The mark of e3f1ec6, by which the first stage took that release's snapshots | Deleted. Such a snapshot is in doubt, and is named |
| The token in the job's folder alone | The prototype. If a script clears its folders, snapshots were again taken by the job's ID |
| **The token in the folder, and its hash in each launch's name** | Chosen. Snapshots already record that name, so no format changes |

With `--requeue`, a job that can get no token fails at once, so that nobody learns of it after 30 hours. Any other says so as it starts.

## Cron jobs

Slurm starts each run of a `scrontab` job by a requeue, and does not say why the last one ended. So a run resumes only if the list shows that the run just before it was ended in the middle of a launch.
Otherwise it removes the list, and is the first run of new work. A launch that failed by itself has ended, or Tuesday's forecast would begin with half of Monday's.
So has one that was refused, or the job would be refused for ever.

Slurm 22.05 refuses to set a cron job's comment ("Cannot modify scrontab jobs through scontrol"), and no `sbatch` runs that could give a variable. Its token is therefore the cluster's name, its times and its command.
Two jobs with all those and the same ID are the same line of the same table.

Such a job has no `SLURM_SUBMIT_DIR`. `launch` asks Slurm for the job's working directory, as its own may differ between stages and runs.

## Cost

The code grew. The files that decide what a requeued job starts from had 1,513 lines, and have 1,873: `job_token`, `job_directory`, `earlier_runs`, `stages`, `stage_list`, `snapshot_owners`,
`unsaved_writes`, `launch_exit` and `slurm`. In all, 657 lines came and 255 went. Three guesses went, and nothing before had asked whether writes are missing, or known of cron jobs.
Their named time limits went from one to two: the new one is the 5 minutes for Slurm's answer. Three unnamed waits of 10 s went.

Most of `snapshot_owners` stays. It tells a job's stages apart when a wrapper hides them, which a token of the whole job cannot.

Of the existing cases, 27 resumed from an operator's snapshot or from none with no consent, and now give it. One of them, `next_case_gets_failed_cases_data`, at first went on passing,
as its verdict does not read the stage that was refused. So the passing cases' output was searched for refusals too, which found no other.
A requeued launch makes one more call to Slurm, for whether it is a cron job. All was run on Slurm 22.05 only.

## Second reading

A model that had not written this read the rules for ways to start empty unasked, and found three. Each has a case that failed before its fix.

| Bug | The script | Fix |
|---|---|---|
| [3860](bugs/3860-launch-in-ending-job-hides-lost-store.md) | Traps SIGTERM, and reaches its next launch as Slurm ends it | No launch starts in a job that is ending |
| [3861](bugs/3861-retried-launch-passes-over-refusal.md) | Removes a broken snapshot, and tries again | Every refusal takes the launch off the list |
| [3862](bugs/3862-cleared-folders-hide-lost-store.md) | Deletes the job's folders | The token in Slurm's comment shows that a launch has run |

The first guess for 3861 was that a bare retry passes over a broken snapshot. It does not: three tries were all refused.
For 3862, the token could count whatever the series. That would refuse a new stage with its own directory in each script that tidies up, so it counts only with the default series.

Twelve more jobs behaved as the manual says: eight were preempted by another partition, three were arrays whose three tasks were requeued, and one was a cron job that closed on SIGTERM.
The four that had a sealed snapshot resumed with every write, unasked. The two with a period logged their loss, and the other six exited with 1.

The 26 scripts that gained consent were also run on two builds that were broken on purpose: one took the series' newest snapshot, whoever's it was, and one took none. At least 16 failed on one of them.
The others look for faults elsewhere, and the output of each shows that it still resumes.

`was_killed_with_job` went, as a job of 0.5.0 has no token. The nine modules now have 1,865 lines. `EarlierRecord` stays: it reads the record that an earlier release left in a `HOLDFAST_DIR`,
without which a new job there is refused. What is left of `snapshot_owners` serves wrappers, which the manual promises.

Left as it is: a cron job starts afresh if the run after an interrupted one never reaches `launch`. Slurm does not say whether that run was interrupted too, or had nothing to do.

## Only a period is consent

The sections above let `--requeue`, `--respawn` and `HOLDFAST_RESTARTS` count. They no longer do: each asks for a restart, and nobody who types one has agreed to lose writes.
That became affordable once [every end saves](save-at-every-end.md), as a requeue now has every write unless the store has died.

| Consent is | Verdict |
|---|---|
| A new variable that means only this | The plainest. But every unattended job would need it, and a periodic snapshot has no other use than to be gone back to |
| **`HOLDFAST_SNAPSHOT_EVERY` alone** | Chosen. The rank that chooses the snapshot has it, so the variable and the mark by which `launch` forbade going back are deleted |

The rule now also holds without `launch` ([bug 5120](bugs/5120-chain-goes-back-unasked.md)). There a claim counts only if its store has opened, or each failed start would block its series. Naming a snapshot's own path is always allowed.
A job that goes back says so on standard error, whatever `HOLDFAST_LOG` says.

**Cost.** About 40 cases had relied on the old forms of consent, which shows how many scripts may. Each now fails with the snapshot's name and the setting, and loses nothing.
