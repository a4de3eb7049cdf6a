# Thin ranks

**The problem.** A node of 128 storers has 24,345 sockets in a job of six nodes, and 17 GB of views in one of 2,500. A prototype in which 8 ranks of a node store had 633 sockets.
But its other ranks were mere guests: no barrier waited for them, and the job could close under them.

**The rule.** With `HOLDFAST_STORERS`, a thin rank is a `Guest` that sends its gateway a beat a second. That gateway reports changes to the council, and the view lists only exceptions.

## The design, and the options weighed

Of the rejected options only two were built, the entry for each end and the move after 0.6 s. The others were judged by reading and counting.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who is thin | Arithmetic on the rank and the ranks of a node (`wire/numbering`), so the launch is unchanged | Thin ranks register with their node's first storer. It would allow any placement, but rewrites the start |
| Two numberings | The store numbers storers first, then thin ranks. The API's edge, the launchers, the command and the log translate | `Crew` in the program's numbers. Every use of a storer's number in the recipes would be a trap |
| Who watches | Its gateway, which the view records as its host | The node's first storer, over a second connection: 240 more sockets a node, and all 120 ranks are unwatched when it pauses |
| A host dies too | The node's first storer that is up reports the unclaimed ones silent after 3 s | Down with their host at once: a barrier would leave out live ranks that are only moving |
| A node dies | Derived from its storers' standing, with no entry | An entry for each: 30,720 for a cabinet |
| Late reports | A report names the state that it replaces, and a beat counts its gateways | The last report wins: a paused host would suspend ranks that had left it |
| Proof of exit | The rank's local name has come free | The end of its connection, which a move causes too |
| First start | Its home storer alone knows that it has never run, and admits it with no view | Every start through a view: 300,000 entries in a healthy job |
| Restart | A view gives it the next incarnation once the old process is down. It is also a `GuestLife`, so ranges refuse the old one's writes | Its node's storers refuse the old process: a write that is already on its way would land |
| `close` | The council closes only when no thin rank works, and waits 30 s for a silent one | A storer holds its own "finished" back. A barrier of the thin ranks would then wait for that storer for ever |
| A rank's end | Two bits in the view (`wire/thin_ends`). They only ever get set, so reports merge on their way and cannot be stale | An entry each: 300,000 of 40 bytes, in every view and `Crew`. Runs of ranks: a node's ranks are dealt in turn, so runs stay short until the very end |
| When to leave a late gateway | When a mate says that the job has suspended it (`guest/mate_scout`), or after 4 s | After 0.6 s of silence, as a guest does: see the storm below. A standing connection to a mate: 240 more sockets a node |
| A communicator | Storers make their all-gathers through the whole of it, each after a round that gives its size, so thin ranks follow blindly. A last round gives every rank its node's addresses | Thin ranks repeat the storers' steps: any change to the start would hang them. Splitting the communicator: the API has only an all-gather |
| One that never opens | The launcher reports its exit (`tools/launcher/thin_exits`) | `open` waits for all: the launch would have to count 300,000 arrivals |
| All storers of a node die | Its thin ranks count as dead at once, but `close` gives them 3 s to turn up | Silent: every lost node would hold `close` up for 30 s, and its tasks for longer |
| A write through a lost gateway | Settled through the next, within the call's own deadline | |
| No storer of its node is up | It uses any other, and comes home when one is back | Stranded until a restart, of whose address it could not learn |

A silence takes 3 s, where 2 were planned: an idle rank needs up to two beats to leave a paused gateway.
A thin rank takes tasks over as a guest does, as its crash risks no copy. Its crashes count against a task as a rank's do.

## What went wrong

**A storm of dials.** At first a thin rank left a silent gateway after 0.6 s and searched as a guest does, doubling its dials every 50 ms and reading the record five times a second.
With 768 ranks on a crowded core that fed itself: 110,000 connections, and no end after the core was free again. It showed once in nine ordinary runs, as 3,834 sockets on a node and 43% of a core when idle.
I first suspected the benchmark's check, and the environment. Six busy loops on the job's only core reproduced it in four runs of four.
Now a late gateway is left only on a mate's word, each false alarm doubles the wait before the next question, and a search adds one dial at a time. The same runs peak at 3,900 connections, where calm has 3,700.
The three changes were not measured apart. `cases/thin/late_storers_scatter_thin_ranks` failed before them.

**A job with no council** could end under a thin rank that was paused, or on its way from a dead storer. The roll now waits for both.

**A replaced rank's put** ended `Unknown` in one run of `failure_of_thin_rank_goes_unseen`. The answer to its beat overtook the gateway's refusal, and it gave all calls up. It now waits for that refusal.

## What has been run

`taskset -c 12-15 bench/wide_nodes/measure.py` runs 6 nodes of 128 with 8 storers. These are its last three runs, on four cores that compilers kept full, in a machine with a load of over 100.

| | All store (earlier) | Now | Target |
|---|---|---|---|
| A node's sockets | 24,345 | 752 to 753 | 800 |
| Its idle share of a core | 16% | **2.5 to 2.9%** | 1.5% |
| One node at 47 calls a second a rank: failed of 30,080 | Falls behind | 0 in each | 0 |
| Their median | | 1.5 ms, 14 ms, **2.1 s** | |
| Their p99 | | **36 ms, 119 ms, 2.6 s** | 10 ms |
| A node is killed: longest call | 1.1 s | **101, 174, 177 ms** | 100 ms |

The load needs 3.4 of the four cores, so the last three rows mostly show the machine. The third run fell behind. Five earlier runs had a p99 of 30 to 180 ms, and a longest call of 41 to 208 ms after the kill.

**Idle.** The storers take 1.4 to 1.8%, and the thin ranks 1.1%. With no beats the prototype took 0.9%, which leaves 50 µs for each of 120 beats. A beat is three wake-ups, and one costs about 70 µs here.
Beats at random moments took 3.6%, in one run on another day. Beating together, for the whole node or for each storer, gave 2.4 to 2.9%, with no difference that showed.
The target needs a beat every 3 s or more, and so a longer wait for a paused rank, or a storer that asks the kernel about its idle thin ranks. Neither was built.

| Fault, under a load of `add` | A thin rank's longest call | Before the mate was asked |
|---|---|---|
| Its storer pauses | 0.27 to 0.28 s | 0.69 s |
| It dies | 0.013 to 0.037 s | 0.014 s |
| The node's last storer dies | 0.20 s | 0.22 s |

`chaos --tidewater --nodes 6 --ranks-per-node 12 --nodes-per-domain 2 --storers 3 --seconds 60 --blocks 300MB --ledger 300 --rate 20` passed its one run, on three cores.
Small calls stalled for at most 326 ms, and blocks for 3.2 s, with 23 errors on healthy ranks in the bursts. Its count of healthy ranks that were suspended has only storers.

**The same script failed with 8 nodes of 128** on four crowded cores, in its one run, though its load was light:

    holdfast chaos --tidewater --nodes 8 --ranks-per-node 128 --nodes-per-domain 2 --storers 8 --seconds 90 --blocks 200MB --largest-block 256KB --burst-blocks 1 --ledger 20 --rate 0.5 --probe-rate 0.2 --block-rate 0.01

P1 to P3 were kept, all data was audited, and the job closed. P4 and P5 were broken: from the first burst, before any fault, most calls failed for about a minute, until a quarter of the ranks were killed.
The cores were full even while calm. The first guess, a `Guest::flush` that is due again at once, was wrong: see [the second reading](#a-second-reading).

**Simulated,** 320,000 ranks on 2,500 nodes lost a killed cabinet of 256 with a stall of 51 ms, no error and no entry in the view. They then closed in 6.1 s and 6 views, which added 57 KB to an image of 422 KB.
Only 2 ranks a node stored, as that took 4 GB and 8 would take about 16. The command was:

    holdfast sim --scale --nodes 2500 --ranks-per-node 2 --thin-per-node 126 --nodes-per-domain 256 --block-megabytes 20 --ledger-entries 10 --peak-calls 10 --fault kill:domain=1@0.1

A view of 20,000 storers was measured at 8.8 MB before. The ends add at most 120 KB, so a node's views are **computed** at 71 MB, against a target of 100.
The simulator's thin ranks are models (`sim/load/thin_crowd`) that make no calls. Their storers, the council and the views are real.

**Not run:** 8 nodes of 128 at the full load, sanitizers, and thin ranks under PBS, Flux or ssh, or through a requeue.

## A second reading

A model testing thin ranks ran 8 nodes of 128 with one burst and no fault: the command above without `--tidewater`, and with `--seconds 25 --blocks 50MB --burst 4.5 --ledger 5`. Each row is one run, beside compilers.

| Cores | The calm load took | The burst took | Reads that failed | P4 and P5 |
|---|---|---|---|---|
| 8 | 57% | 3.4 s | 0.01% | Kept |
| 4 | 57% | 7.4 s | 4% | One call took 2.04 s |
| 3 | 71% | Never ended | 58% | Broken, until the load ended |

The kernel's counts of each thread's runs showed no spin: 17 to 20 a second, of 48 to 77 µs. The thin ranks' ordinary waiting starves the storers, which were ready to run but had no core for 75% of the time ([bug 4523](bugs/4523-waiting-thin-ranks-starve-their-storers.md)).
On eight cores the whole command above, with `--tidewater`, passed in both its runs: small calls stalled for at most 249 ms, and healthy ranks had no error. So did one run with `--rate 8`, whose 9,800 calls a second filled the cores. Its longest stall of a small call was 320 ms.

It then killed and paused thin ranks, a storer, all storers of a node and whole nodes, three at random in each run, under barriers, a ledger and adds, and once more during `close`. It checked what each rank had recorded, and the restored snapshot.
No barrier gave two lists, no add or task counted twice, and no `close` succeeded without its rank's writes. Those runs, and others under `run`, led to three faults:

| Bug | |
|---|---|
| [4520](bugs/4520-suspended-storer-keeps-its-thin-ranks.md) | Healthy thin ranks were down for the whole of their storer's probation |
| [4521](bugs/4521-task-fails-though-its-thin-owner-lives.md) | A live owner's task was set aside |
| [4522](bugs/4522-resume-hides-loss-of-thin-leavers-writes.md) | `run` exited with 0 after a resume had lost a thin rank's writes |

Barriers did leave out live thin ranks whose storers had all died or paused. That stays. Such a rank is cut off, `down_ranks` lists it, and all get the same list, as with a storer that pauses for a moment. Waiting for it would hold up each barrier for seconds after the loss of any node.

## What is left

1. Thin ranks that wait should wake less often (bug 4523).
2. Without a communicator, every thin rank polls the shared directory, and first dials one of the 64 ranks on record. That has run with 720. With 300,000 the node's storers should tell them where they are.
3. If all storers of a node die, a barrier may leave out its live thin ranks, and their tasks may be taken over, for the 0.2 s until another node has claimed them.
4. If all storers of a node pause while its thin ranks run, those may need over 4 s to leave, and their calls fail meanwhile.
5. A move or a restart keeps an entry in the view for good, so a restarted cabinet adds 30,720.
6. While `launch` awaits a spare, the log says each second that one thin rank is suspended.
7. Bugs 2099 and 2700 stay open. A gateway keeps half of its room for guests of its own host, so they can hurt only a thin rank that uses another node's storer.
8. A few lines of the log and a few errors still give a storer the store's number: those of the autosaver, of a restore, of the budget and of a failed launch tree. Ranges keep the store's numbers.
9. A thin rank that has left is not run again after a resume. The launcher fails instead (bug 4522).
10. A thin rank that is restarted after its store has died for good waits in `open` for `HOLDFAST_TIMEOUT`.
