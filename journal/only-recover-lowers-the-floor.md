# Only `recover` lowers the floor

## The problem

A write needs three nodes in two domains: the floor. Three things lowered it with nobody's word: ranks that left, ranks that failed, and restarts on nodes that the job already had.
So a job of three whose other ranks had left acknowledged writes on one node, and one death lost them ([bug 260](bugs/260-one-death-costs-last-snapshot.md)).
Three fixes had narrowed that with saves and waits. None could close it, as no save covers the write that follows it.

## The rule

**A write takes effect only on a list that spans the floor, and only a recovery lowers that.**

| Who goes | What follows |
|---|---|
| A rank that calls `leave`, or exits with 0 | It serves on while the floor needs it, as in `close` |
| A rank that has failed, or `serve` after SIGTERM | It hands over and goes. Reads and snapshots go on. Writes are refused in the log, with their cause |
| A drained rank | As before: no drain is granted that would leave fewer nodes than copies, or fewer domains than the floor, with or without `--force` |
| A rank that is restarted on a node or in a domain that the job has | If too few are then left, writes are refused likewise |

A list that is thin for lack of room still takes erases, as before, unless the whole job is below its floor.

## Options

| Option | Outcome |
|---|---|
| Save after shrinking, and hold leavers up to 30 s for it | The third fix. It loses every later write, and all since the last snapshot if the ranks had failed. Deleted |
| Hold every leaver | Tried in that fix. A failed rank then hangs, and with it a program that must end |
| Refuse writes after any leave | Not built. A program whose ranks end at different times would lose its slowest rank's result |
| A prototype: each leaver holds itself if the ranks that stay are too few, and primaries turn writes away | 5 of 200 seeds failed, and it had the faults below |
| **The view keeps the fewest leavers, and the log refuses writes** | Chosen |

### What the prototype lacked

The first two are its measured behaviour. The others were found by reading it, and each now has a test in `tests/sim/floor_test.cpp`.

- A refused write ended `Unknown` after 1.8 s. It now gets an entry in the log, as on a thin list, so no copy of it can land later, and the answer is certain after one round.
- Every leaver waited if too few ranks stayed. In seed 119 four waited where two were enough.
- Only nodes were counted for the refusal, so a job that had lost a domain wrote on in the other.
- Any suspension confirmed a waiting leaver's departure. A pause of 0.3 s would have stopped a small job's writes for good.
- A short list had to span all that stay without any leaver. With one leaver waiting and another rank failed, no list could, so reads would have stopped too.
- `serve` left as after an error, which in a large job would have cut its hand-over short after 5 s. It has its own way now: it hands all over, and ignores only the floor.
- After a restart, writes would have waited for a whole copy. The restarted rank now joins as a filler, as after a crash.

### Wrong guesses

**Each leaver can judge for itself.** That is safe only if it counts on no other leaver, and then all wait: 99 of 100 nodes, if they leave together.
Counting on the others races: one confirms on a view in which it is spare, while the next, a view later, counts on it. So a leaver only reports that it has seen its request (`Departure::kWaiting`), and the view confirms it.
That takes no more views than before.

**A list below the floor can simply refuse.** Two of the first 6,000 fresh seeds, 3663776 and 3665353, then stuck. In both, ranks had 1 MiB, and most had failed and been restarted.
The restarts had no room for one range, whose list refused erases too, so no room could come free. Such a list is now made thin, as after a crash. Both seeds pass.

## The prototype's five seeds

None had a wrong answer. In all five the protocol did what the prototype meant, and the simulator's model of a user did not know the new rule. Times are simulated.

| Seed | Report | Trace |
|---|---|---|
| 119 | Rank 0 has not left | Four of five nodes leave at 1.56 s, and all four wait. The model runs `recover` whenever the ranks that are not leaving miss the floor, 2,392 times. That changes nothing, as waiting leavers count |
| 71 | The same | A recovery at 10.08 s lowers the floor to two nodes in two domains, counting the leavers 0 and 4. The dead are restarted on one spare. Rank 0 waits on, through 2,037 calls of `recover` |
| 88 | Rank 0 holds an old view | Ranks 3 and 1 of four leave at 4.0 s and 5.5 s, and wait. Each of 2,371 recoveries makes a view just before the check, so rank 0 is always one behind. The check never reaches the leavers |
| 131 | The same | Six of ten ranks are leaving by 3.2 s, and wait. There follow 1,892 recoveries, and 1,914 views |
| 197 | Range 0 does not serve | All but rank 7 have failed and gone by 31.8 s, and rank 6 is restarted on its node. The range serves reads from `[6.1]`, and refuses the probe's write. The model restarts the dead only if the survivors cannot make a list, and they can |

So four wait for a leaver, not two as first thought. The model now restarts the dead when the survivors cannot take writes. It ends a leaver that the floor needs as SIGTERM ends `serve`, and starts it again.
Any other leaver must still go by itself.

## What the simulator demands

It counts nodes and domains by where its processes run, not by the view.

- No write is acknowledged whose generation had a list below the floor.
- No view lets a leaver go that the floor needs, unless that has to go.
- The floor is that of the launch until a recovery. The check had allowed a lower one after restarts.

| Build | Seeds | Failures |
|---|---|---|
| The first whole one | 6,000 fresh, from 3660000 | 6. Two are the stuck lists above. The other four fail in the same way at 3d83c52e: 3660357, 3660604, 3661982 and 3664557 |
| With thin lists | 21,000 fresh, from 3670000 | 4, which all fail in the same way at 3d83c52e: 3681659, 3682653, 3687361 and 3688085. Writes were refused below the floor in 321 seeds |
| Without the refusal | 1 to 500 | 7, each an acknowledgement below the floor |
| With one leaver too many let go | 1 to 500 | 4, each for that leaver |

No seed lost a write or failed the check of its history.

## Cost

- The last leavers return only when the job closes. A program that waits for their processes hangs, with a line in the log after 30 s. So does one thread that holds all of a job's ranks and frees them in turn.
- In a job of three nodes, one rank's exception stops writes until a restart or a recovery. Its crash already stopped them, and reads too.
- A job of two domains whose last rank in one is restarted in the other needs `recover`.
- Ranks that had to go no longer cause a save. If the last node then dies, the job goes back to its newest snapshot. That is a third failure, which no promise covers.
- A guest that holds a ledger's claim takes 30 s to close below the floor, as it tries to give the claim back. It does the same in any outage. Ranks took 0.02 s.

## Second reading

A model that had not written the change tried it on real processes, on one machine.

| Trial | Outcome |
|---|---|
| 15 recorded jobs of 3 to 6 nodes with two guests, small values and blocks: 141 leaves, 145 failures, 15 kills, 9 pauses, restarts, 13 recoveries | 294,114 calls. No wrong answer or lost key, and no refused write took effect. All 74,767 writes below the floor ended `Unavailable`. One more job stopped at an error in the driver, and its seed is among the 15 |
| 80 jobs of 1, 2, 3 and 6 nodes, under `run` and `mpiexec`, with and without snapshots. Ranks exit, leave, close, raise or crash at different times | All ended |
| 8 MPI jobs whose workers leave, and then meet rank 0 in a barrier before it closes | The 6 of more than one node hang, with the log's line after 30 s. The manual named only waits for a process, and now names this too |
| 24 jobs of `serve`, with SIGTERM to each in turn | All exited with 0. No put was acknowledged below the floor, or missing from the last snapshot |
| 6 Slurm jobs whose batch node was set down, with waiting leavers or below the floor | 5 resumed with every acknowledged write. In the sixth two ranks had failed, and the last died with that node. The next run refused to start |
| Two of the last three nodes killed, the third being a leaver's | **Nothing was saved**: bugs [3900](bugs/3900-two-crashes-beside-needed-leaver.md) and [3901](bugs/3901-two-crashes-beside-fresh-leavers.md). After their fixes, 80 of 80 jobs with random shapes and times were saved |
| 6,000 fresh simulated seeds from 3900000, half after each fix | One fails, 3905282, for overload, as it does at 3d83c52e |

Two ways remain in which a write is acknowledged on fewer nodes. Both were found by reading.

- A list that is thin for lack of room takes erases. The guarantees now say so.
- A write that was in the log before a rank failed is committed by the shorter list. It may have been copied already, so it cannot be refused. It is as safe as one acknowledged just before that failure.

## Speed

Each write now checks its list's span. `holdfast bench --ranks 64 --ranks-per-node 8 --seconds 4` ran on 32 idle cores, four times in turn with 3d83c52e. The new build had all the fixes of the known losses.
Figures are calls a second: the median, and the range. Both builds sped up from run to run, and all ranges overlap.

| Load | 3d83c52e | c7f4dc82 |
|---|---|---|
| Small puts | 525,000 (483,000 to 569,000) | 512,000 (476,000 to 593,000) |
| Four gets to a put | 902,000 (867,000 to 996,000) | 939,000 (868,000 to 992,000) |
| Puts of 1 MiB, 2 in flight | 4,880 (4,170 to 5,310) | 5,100 (4,880 to 5,350) |

## On the merged code

With all the fixes of the known losses, 20,000 fresh seeds from 5000000 gave no loss or wrong answer. Seeds 5006157 and 5015932 left too many writes unknown under overload, as they do at 3d83c52e ([bug 116](bugs/116-overload-suspends-or-leaves-unknown.md)).
`holdfast chaos --tidewater --nodes 16 --ranks-per-node 8 --nodes-per-domain 4 --blocks 12GB` kept all five promises in one run, with a longest stall of 2.0 s and a slowest call of 1.81 s.
