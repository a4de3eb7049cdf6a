# Watching an ensemble's members

A model that played a weather lab found three ordinary faults that left its ensemble idle for good, while `status` said `SAFE`:

| Fault | Before | Now, for the guide's ensemble |
|---|---|---|
| The filter ran beside `launch`, and went with the batch node | No cycle in 100 s | It is a member too, and restarts on the spare |
| One process of a member was stopped | No cycle in 90 s, and no report named it | `status` names the process. The member restarts after `--hung-after` |
| A member always failed, and was given up | The others waited on | The job ends by itself, names the member and its step, and is saved |

All runs are on Slurm 22.05 with eight nodes in network namespaces of one machine. The options that were not chosen were reasoned, not built.

## How `launch` hears of a member

| Way | Verdict |
|---|---|
| Members put a key of the library's | It fails in a full store, changes an idle one, and gets into snapshots. A failover would look like a hang |
| Each process touches a file | A file for each process and second is too much for a shared file system |
| The gateway tells of its guests' calls | It needs messages between ranks, a guest may use another node's gateway, and a checkpoint is only puts there |
| **Each process sends a pulse to its node's task, by a Unix socket** | Chosen. The task adds the sums to the report that it already writes. The socket's end tells a process that has exited from one that is stopped |

The way back is one file, `members.json`, which `members()`, `status` and an operator all read. So the store's protocol has no part in this, the simulator has nothing new to cover, and only the code that starts and kills a member knows Slurm.
The cost is that `members()` is a few seconds behind, and that each call reads that file.

## What counts as hung

A member is hung if for S seconds it has neither made progress nor waited in the store. The hard part is a member of several processes.

| Rule | Fails when |
|---|---|
| Each process must progress or wait | One process waits for the analysis, and the others sit in `MPI_Bcast` |
| Any process that waits excuses the member | One is stopped, and the others wait for a key that needs its work |
| Any that waits excuses it, unless another sends no pulses | It misses a process that loops for ever while another of its member waits, as that looks just like the broadcast |
| **The same, unless all that wait have put their parts of a step that another has not begun** | Chosen. It [still misses](bugs/4191-looping-process-hides-before-the-save.md) that process if the others wait before they save; see [below](#waits-in-a-circle) |

A wait is noted whenever a blocking call has passed a slice of 0.1 s or has timed out. So logs, ledgers and failovers need no code of their own, and a loop of short waits counts too.
A wait sets the clock back, and does not just stop it. Otherwise a program that sleeps between its waits would be restarted in the end.

Time is counted in the supervisor's rounds, and only while the store and the member's nodes answer. So a suspension or a fault elsewhere accuses nobody.

There is no default for S. A step may take a second or a day, and a wrong guess would restart a sound member until it was given up.

## Failures from a step

`launch` gave a member three restarts in all, so a long run could lose a member to four unrelated faults. Now the count starts again when the member saves a step above all from which it has failed.
A member that goes back and fails again gains nothing by that, so it is still given up. The step is the newest *whole* one. The highest that any process has put would differ from crash to crash.

## Ending a job that waits for a member that is gone

The guide's programs wait with no time limit, and had to run as they stand. To end the job with its first lost member would kill ensembles that can do without one.
So `launch` ends the others only once all of them have only waited for S seconds. A program that wants to go on has that long to see the loss in `members()`.
A store that does not save itself is then saved once, as the others' work would go with it.

## Several programs

`mpiexec` separates programs by a colon, but `launch` has always passed a lone colon on to the program. So only a colon before a program's option begins another.
A placeholder for the member's number would have changed users' text, so the guide's script passes `$HOLDFAST_MEMBER` through `sh -c`. That number starts at 0 in each program, so a program need not know what runs beside it.

## What the tests found

- **A process that was stopped right after `attach` was never missed.** The first pulse came from a thread, and its node listened only once it had read the roster. Now `attach` sends it, and the socket is named after the launch and open before any member starts.
- **A member that failed again within a round was judged at once.** The count of rounds since its failure was not reset for the next attempt, so its nodes had no time to show that the fault was theirs. It had its four failures in 3 s, and now in 12 s. That was older than this work.
- **The servers stopped before the waiting members were killed,** so their errors buried the line that names the cause. They now stop afterwards.
- **A second parser for the later programs would have split an argument such as `[1,2]`.** Both now share one shield.
- **`sbatch` drops a lone colon from a script's arguments,** so the command must stand in the script.

## Runs

The guide's seven members ran on eight nodes with `--hung-after 20`, once for each row. "Same" means that the NetCDF file had the bytes of a calm run on one host.

| Fault, after cycle 2 or 3 | Result |
|---|---|
| Each of the eight nodes loses power, the first included | Same, in all eight. No member was taken for hung |
| Member 0's process is stopped | Same. It was restarted after about 22 s, and none of the six that waited was |
| The time limit comes, and the job is requeued | Same |
| Member 1 fails twice from step 3 | Same |
| Member 1 always fails from step 3 | The job ended with its code, 21 s after it was given up. The snapshot had another member's step 3 |

The members here are not MPI jobs. `cases.members.members_are_misjudged` has members of two processes, one of them on two nodes. Nothing was run on more than eight nodes.

## A second reading

A model testing this work from the manual found these on real processes:

| Fault | Cause | Now |
|---|---|---|
| A member that finished two tasks or waits a second was restarted as hung | A wait was progress only if it had blocked, and the slowest member's never do. A ledger's task was none | A wait that finds a new key or version is progress, and so is a finished task |
| One process looped while another waited, and the job never ended | See the rules above | The process is named, and its member restarts |
| [Members that waited for one whose node was lost were ended unsaved](bugs/4190-waiting-members-are-ended-unsaved.md) | Only a member's own failures led to the save | Ending them does too |
| After the first node's loss, its member was taken for hung three times before it could start | `scancel` of its old step took about 10 s, which counted as start-up, and each restart began that anew | That time does not count |
| `: --nodes 2 --members 1 filter` became arguments of the program before it | Only `: --members` began a program | Each of the three options does |

To count every wait that ends well would have been simpler. But a loop that looks at all its keys again and again, while one never comes, would then advance for ever.

Other ways to find the looping process were only reasoned. To restart members once all of them wait would punish an ensemble that waits for observations.
To demand a wait of each process that has waited before would accuse models whose processes take turns.
A resume counts as a process's place, or a loop that recurs in the first step after a restart would be found only once.

Seven members, four of which put, checked and saved 2 MiB about six times a second, went through a suspension of 15 s, stopped servers, the first node's loss and a requeue with `--hung-after 10`.
No value was wrong, and `members()` followed each change. That run found the slow `scancel`. A requeue after a member was given up resumed from that save with `launch --requeue`, and without it failed and named the snapshot.

## Waits in a circle

A process that loops before it writes its forecast looks like one in a broadcast. What differs is that the wait of the other can never end. These ways were reasoned, and the last was built (`5e44b5b4`) and removed again:

| Way | Fault |
|---|---|
| Restart once for each step if all only wait | An ensemble that waits for observations loses a step in each cycle |
| Compare a process's writes with those that it had made, in earlier steps, when the other's wait ended | It needs the nodes' clocks to agree within a message's delay |
| Accuse a member that waits for a key such as its idle process writes | It misses the usual form, in which a filter stands between them |
| **Follow the waits from member to member, and accuse only if they close, with no way out** | It must guess who will write a key |

Each process sent up to eight *families* of the keys that it had written with its pulse, and a key was expected from the only member that had written its family. That found both loops of bug 4191.

A model testing it had a sound member restarted twice in 15 s (`cases.members.late_filter_gets_a_sound_member_restarted`). The member had no forecast for one step, and the filter waited out its timeout before it went on without.
A longer timeout would have used up the restarts. By reading, so would a key whose family has moved to another member or to a program outside the launch, and a filter of several processes was restarted along with the culprit.

Leaving out waits with a timeout would not do, as a program may loop over short waits or cancel a long one, and nothing mends the guess of the writer. A missed loop costs time, while a false charge recurs after each restart and ends the job.
So the rule went, and with it a lock and up to eight comparisons in each write of a member. A safe one needs the program to say who will write a key.
