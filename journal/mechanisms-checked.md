# Uploads, benches, thin ranks, launchers and shared snapshots, checked from outside

A model that wrote none of this code listed the promises from the brief and the manual, and added 13 scenarios to [the outside checker](../tests/promises/README.md).
It reused the six of benches, and 18 older ones for the promises that [an earlier check](promises-checked.md) lists. **No run lost an acknowledged write, or gave a wrong or late answer.** One lesser bug was found.

```sh
tests/promises/run.py 'uploads_*' 'bench*' 'thin_*' 'shared_*' 'launched_*' --forge
```

## The promises

Every check applies to every run. So each row also tests the brief's five: a put survives two nodes or a domain, no get is stale, one racer wins, calls end in 2 s, and keys are usable in 30 s.

| Promise | Page | How it was tried |
|---|---|---|
| A put that ends `Unavailable` stores nothing, though its transfer goes on. A repeat goes on with it. A repeated get is not stale | [API](../docs/api.md#large-values-on-a-slow-link) | `uploads_*`: 12 MiB at 40 Mbit/s, from ranks, thin ranks and a guest. Puts are repeated at once, late, with one byte changed, or never, as others write and erase the key. Primaries and writers freeze, are cut off and die |
| A benched holder gives no old value, and a write survives two more crashes | [Guarantees](../docs/guarantees.md) | `bench*`: holders freeze, go deaf or miss writes, and the others then die |
| A thin rank holds no data, moves to another storer, and learns what became of its writes. Barriers, ledgers and `close` include it | [Thin ranks](../docs/thin-ranks.md) | `thin_*`: one or all storers of a node pause or die. So do thin ranks and a domain, and a node is cut off |
| A snapshot is one instant, and whole without its forerunners. Unchanged blocks are shared, and damaged ones are not | [Snapshots](../docs/snapshots.md#only-changed-blocks-are-written) | `shared_by_hand`: blocks are erased and overwritten with the same size. Each save meets a fault or none, and is read once the one before is removed. Packs are damaged with no new date |
| A job resumes from its newest snapshot, in any shape. The last snapshot has every write | [Snapshots](../docs/snapshots.md#a-job-that-saves-itself) | `shared_series`: all ranks die twice, and close once. Each key that the next job serves or lacks is placed in the old job's history |
| A member that fails, stops or hangs is restarted, not before `--hung-after`, and no other is. It resumes from its last checkpoint | [Members](../docs/members.md) | `launched_*_members` |
| A lost host's ranks restart on a spare, and its old member changes nothing | [Slurm](../docs/slurm.md#mpi-ensembles) | Hosts lose power, or are cut off or stopped until they are replaced, and then return |
| After `qdel`, the next run has every acknowledged write, with no consent | [Hosts](../docs/hosts.md#the-emergency-save) | `launched_pbs_*`, with members, ranks and thin ranks. In some runs a host dies just before |
| If the first host is lost, another goes on (ssh) or saves (Flux). Near the time limit the job is saved, resubmitted and ends with 75 | [Hosts](../docs/hosts.md#faults-and-signals) | `launched_ssh_members`, `launched_flux_members`, `launched_to_the_limit` |
| Only a host that is silent for `--lost-after` is replaced | [Hosts](../docs/hosts.md#faults-and-signals) | **Broken**: [bug 4680](bugs/4680-kept-out-node-counts-as-silent.md) |

## The runs

All ran on one machine, two at a time on three cores. A whole pass has 36 scenarios, and leaves out `launched_flapper`, which always shows the bug.
This is the first pass, with seed 986224. It took 614 s.

| Scenarios | Kept | Calls | Kills | Pauses | Longest call | Usable after | What shows that the mechanism ran |
|---|---|---|---|---|---|---|---|
| Uploads | 2 of 2 | 14,664 | 8 | 8 | 1.70 s | 0.23 s | 80 uploads outlasted a call. 12 repeats succeeded in less time than the link needs for the value |
| Benches | 6 of 6 | 153,939 | 34 | 174 | 1.80 s | 0.23 s | The store counted 609 benches and 118 takeovers |
| Thin ranks | 2 of 2 | 88,423 | 20 | 80 | 1.80 s | 0.23 s | `status` had its line `thin`. 2,943 calls succeeded on nodes with a dead storer |
| Launchers | 6 of 6 | 221,364 | 58 | 25 | 1.80 s | 5.82 s | 15 restarts after faults; 42 models and 13,409 keys resumed by a next run |
| Snapshots | 2 of 2 | 40,671 | 55 | 83 | 1.80 s | 0.04 s | 606 packs had a second link, and 131 did not; 4 resumes |
| Older ones | 18 of 18 | 346,235 | 111 | 295 | 1.83 s, without `retry_for` | 0.86 s | |

The calls include the reads that stand for a snapshot's keys. Under `launch`, kills include the processes that ended with their job.

A second pass, with seed 994447, had 984,210 calls. 35 of its 36 runs kept every promise, and `launched_pbs_thin` failed by a mistake of the checker's.
That had named a process by `HOLDFAST_RESTARTS`, which is 1 both after a rank's failure and after its later move to a spare. The manual promises ranks only a number above 0.
So two processes wrote one record, and the same values. With that record split in two, it was linearizable, and `versions` objected only to 8 keys to which both had written one value.
Processes now take names of their own, and that seed passes with the same faults.

While the scenarios were written, 23 of 25 runs kept every promise. The other two were `launched_pbs_members` with seeds 2 and 3, and showed bug 4680.
Their faults and checks are unchanged, so any scenario that freezes a host under `launch` can still show it. They were given a third spare, so that such a run reaches its audit.

## Whether the checks can fail

With `--forge`, one answer in each real record is changed. That pass caught every forgery: 42 stale reads, 44 lost writes, 34 second winners, 38 calls of 2.001 s, 10 stale keys after a resume and 6 resumes from a wrong step.

Three faults were also put into a throw-away build.

| Fault | Caught by |
|---|---|
| A repeat goes on with any upload of its key and size | Both `uploads_*`, as a refused value appeared |
| A snapshot shares any block of the same key and size | Both `shared_*`, as old values came back |
| A save does not read back what it shares | `shared_by_hand` |

One older check had to change. `refusals` assumed that no value is put twice, and now allows a refused value once a repeat has begun that was not refused.

### Three checks that had become weaker

A second reader found that the third spare and the processes' own names had cost strictness. The checks are now these.

| Had gone unseen | Now |
|---|---|
| A wrong `HOLDFAST_RESTARTS` | Each process records it. A member's must equal its restarts. A rank's must be above 0 after a restart, and 0 or unset before |
| A spare wasted without a restart | The log of `launch` must name one spare for each lost host and no other, and no process may start on the rest. A spare spent on a host that had only frozen is reported as bug 4680's symptom |
| `closed`, or a save's `conflict`, in any process that did not finish | Only a victim may get them, and only after it was harmed. When a job is to be killed, its running processes become victims |

`doctored.py` shows that each can fail. Real runs with `HOLDFAST_RESTARTS` forced to 0 failed too, with members and with ranks.
With seed 4711, two at a time on two cores, 4 of the 7 `launched_*` scenarios kept every promise.
`launched_flapper`, `launched_pbs_members` and `launched_flux_members` each showed bug 4680, as a restart and a wasted spare, and nothing else.

## Not checked

Real PBS, Flux or ssh, members of several processes, members that are given up, snapshots of one prefix, more than one machine, and overload.
A replaced member seldom gets to make a call before it is killed: up to 13 in a run, and none in the first pass.
