# Thin ranks

**The problem.** A node of 128 storers has 24,345 sockets in a job of six nodes, and 17 GB of views in one of 2,500. A prototype in which 8 ranks of a node store had 633 sockets.
But its other ranks were mere guests: no barrier waited for them, and the job could close under them.

**The rule.** With `HOLDFAST_STORERS`, a thin rank is a `Guest` that sends its gateway a beat a second. That gateway reports changes to the council, and the view lists only exceptions.

## The design, and the options weighed

None of the rejected options was built. They were judged by reading and counting.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who is thin | Arithmetic on the rank and the ranks of a node (`wire/numbering`), so the launch is unchanged | Thin ranks register with their node's first storer. It would allow any placement and the all-gather, but rewrites the start |
| Two numberings | The store numbers storers first, then thin ranks. Only the API's edge, launchers' marks and the census of `run` translate | `Crew` in the program's numbers. Every use of a storer's number in the recipes would be a trap |
| Who watches | Its gateway, which the view records as its host | The node's first storer, over a second connection: 240 more sockets a node, and all 120 ranks are unwatched when it pauses |
| A host dies too | The node's first storer that is up reports the unclaimed ones silent after 3 s | Down with their host at once: a barrier would leave out live ranks that are only moving |
| A node dies | Derived from its storers' standing, with no entry | An entry for each: 30,720 for a cabinet |
| Late reports | A report names the state that it replaces, and a beat counts its gateways | The last report wins: a paused host would suspend ranks that had left it |
| Proof of exit | The rank's local name has come free | The end of its connection, which a move causes too |
| First start | Its home storer alone knows that it has never run, and admits it with no view | Every start through a view: 300,000 entries in a healthy job |
| Restart | A view gives it the next incarnation once the old process is down. It is also a `GuestLife`, so ranges refuse the old one's writes | Its node's storers refuse the old process: a write that is already on its way would land |
| `close` | The council closes only when no thin rank works, and waits 30 s for a silent one | A storer holds its own "finished" back. A barrier of the thin ranks would then wait for that storer for ever |
| A write through a lost gateway | Settled through the next, within the call's own deadline | |
| No storer of its node is up | It uses any other, and comes home when one is back | Stranded until a restart, of whose address it could not learn |

A silence takes 3 s, where 2 were planned: an idle rank needs up to two beats to leave a paused gateway.
A thin rank takes tasks over as a guest does, as its crash risks no copy. Its crashes count against a task as a rank's do.

## What has been run

One run of 6 nodes of 128 with 8 storers: 768 C processes on 6 cores of a busy machine, over loopback.

| | All store (earlier) | Now | Target |
|---|---|---|---|
| A node's sockets | 24,345 | 752 | 800 |
| Its idle share of a core | 16% | **3.6%** | 1.5% |
| Longest `open`; barrier of all 768; `close` | | 1.0 s; 0.14 s; 0.28 s | |

The idle target is missed. The prototype had 0.9% with no beats, so the 120 beats a second are the likely cause, at about 220 µs each. That was not profiled. A counter in shared memory would spare the storer's wake-ups.

In `cases/thin/failure_of_thin_rank_goes_unseen`, a killed thin rank was down in 0.04 s, a paused one in 3.0 s, and a killed node's in 0.02 s.
That case failed its first run, as its stranger was a storer by its own numbering, and got another error. It now starts one of each kind. Nobody else has checked that change.

The other three cases in `cases/thin` and `guest/thin_watch_test` passed their one run. Under a load of `add`, with no `retry_for`, no write failed or was made twice:

| Fault | A thin rank's longest call |
|---|---|
| Its storer pauses | 0.69 s |
| It dies | 0.014 s |
| The node's last storer dies | 0.22 s |

One `chaos --nodes 6 --ranks-per-node 8 --nodes-per-domain 2 --storers 2 --seconds 12 --loopback`, which killed and restarted a node and paused another, kept all five promises in 279,190 calls.
The kill stalled calls for 28 ms and the pause for 246 ms. Its count of healthy ranks that were suspended has only storers.

**Not run:** the existing suite but for `guest_test`, which passed, the simulator's seeds, sanitizers, clang-tidy, Slurm, `chaos --tidewater`, and the targets for p99, a killed node's stall and views at 2,500 nodes. No test was seen to fail with its mechanism removed.

## What is left, in order

1. Have somebody who did not write this list its promises, and check them under faults and load.
2. `holdfast launch` refuses thin ranks. `tools/batch/supervisor`, `evictions` and `save_errands` compare the roster's ranks with the view's, and must translate as `tools/launcher/dead_store` does. Thin ranks then need `defer_sigterm_under_launch`.
3. The all-gather and the rendezvous are refused, so MPI programs must open with no communicator. Placement must be in blocks. A thin rank that is elsewhere fails its first `open`.
4. The simulator has no thin ranks. `ThinWatch` is deterministic and has no socket, so it can go in as it is. Thin ranks in `close` with a dead council (`RollCall`) have no test.
5. A paused storer's thin ranks move after `kGuestSilence`, and not at once: no mate has a connection on which to tell them. They do not spread out again when it returns.
6. The command and the log use the store's numbers. `status`, `drain`, `recover` and `events` should take and give the program's. `has_closed_with` in `cli/run.cpp` compares the two kinds, so a thin rank that is killed after the close may not fail `run`.
7. At `close` the view gets an entry for each thin rank, inserted one by one, and each new view copies all of them into a `Crew`. That needs runs before 300,000 ranks. A thin rank's restart or move also keeps an entry for good.
8. `open` returns before all thin ranks have arrived. One that fails before it has opened holds barriers and `close` up for `HOLDFAST_TIMEOUT`, unless it is restarted. The launcher knows better.
9. If a lost node's storers restart before its thin ranks, those count as up for 3 s. If all storers of a node die, its live thin ranks count as dead until another node has claimed them.
10. A thin rank whose gateway dies between the last snapshot and its answer reports that the job is unsaved, though it is saved. It should read the job's record.
11. A restarted thin rank is checked against the job by its launcher's turn alone, and not by its batch job. Bugs 2099 and 2700 matter only to a thin rank on another node's storer.
