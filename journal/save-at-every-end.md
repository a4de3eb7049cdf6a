# Saving at every end

`launch` sealed and saved a store in two cases: when Slurm had lost the script, and when PBS signalled it. Each had its own copy of the code.
Every other end lost the writes since the last snapshot. Four ranks that each put 50 keys a second showed it on f119590d, one run each:

| The job is ended by | Acknowledged writes lost | Now |
|---|---|---|
| Slurm's time limit | 4,858 | 0 |
| Preemption with a grace time | 519 | 0 |
| `launch --requeue` | 209 | 0 |
| Preemption | 190 | 0 |
| `scontrol requeue` | 33 | 0 |
| `scancel` | 31 | 0 |
| SIGINT | 29 | 0 |

The counts only measure how long each case waits between its snapshot and the end.

## The rule

Whoever ends a job raises one flag, and sees to it that the tasks get SIGTERM. Nobody who does so saves. Any node's lead that holds its ranks and sees the flag tries to claim a turn, and the winner saves (`command/batch/final_save`).

| Who saves | Verdict |
|---|---|
| Whoever ends the job, by one shared function | The first plan. It has five callers, and `--cancel` may run on a login node that cannot reach the store. Each needs its flags in the right order, and none has a successor |
| **A lead that claims a turn** | Chosen. There is one caller, and a successor is only the next turn. Without Slurm, the flag that cancels a job is itself the order to save, so there is no order of flags to get wrong |

The saver touches a flag four times a second. That one sign serves its successor, the agents' kill, `--cancel` and the next run's wait. Silence is counted in looks as well as seconds, so that a slow file system starts no second save.
There are three turns at most. A saver that fails quickly passes its turn on, as the fault may be its node's. A save that makes no step for five minutes kills itself, or a hung disk would keep a cancelled job for ever.

## The requeue comes after the save

| For `launch --requeue` | Verdict |
|---|---|
| Ask for the requeue, and let Slurm's SIGTERM bring the save | No new code. But the save then has `KillWait`, where `--save-before` had given it minutes |
| Seal, save and requeue from the supervisor | The seal fails the programs' writes, and they end their ranks in the middle of the save. Only a hold prevents that |
| **Signal the steps, and let the saver requeue before it ends the hold** | Chosen. A sealed job cannot go on, so `launch` first asks whether Slurm allows a requeue at all |

## What went wrong on the way

- Flags were raised one after another: the requeue's, the save's, the turn's, and the save's again. With a file server that takes 5 s for each, the holds ran out first. `slowly_raised_save_flag_comes_after_hold` caught it. The save's flag is now first, and is not raised twice.
- Reading flags cost as much. With 1 s for each look, the saver began 4 s later than it had to, and `KillWait` ran out (`slow_look_at_save_flag_ends_hold`). It now claims the first turn before it looks at anything.
- The check for unsaved stores read an earlier run's directory, which may hang (`requeued_job_hangs_on_earlier_runs_directory`). It no longer does.
- A job now spends seconds in `COMPLETING`. The test cluster released a requeued job before that had ended, and Slurm then started it in the second in which a node had ended it, and drained that node. The helper now waits.
- Most cases of requeues had `KillWait=1`, in which a save may or may not fit. We first gave 17 of them `KillWait=10`. That loosened a limit, made their fault milder, and hid [bug 5131](bugs/5131-second-store-after-requeue-inherits-first.md). They now keep their 1 s, and kill the tasks before the requeue.
- We first took a preemption for one SIGTERM. With `GraceTime` there are two, and the first comes while the job still runs ([bug 5102](bugs/5102-grace-time-kills-ranks.md)).

## Costs

A job that is cancelled or preempted ends 3 s later, plus its save, and leaves a snapshot even if it never asked for one. `--requeue` saves twice. Nothing above eight nodes has been run.

## What is left

What no disk has taken by the kill exists nowhere ([bug 2035](bugs/2035-slow-save-is-cut-short-by-killwait.md)). The next run is then refused, or [says what it lacks](going-back.md).
