# Where membership, placement and start-up promise less than the brief

| Limit | Verdict |
|---|---|
| Lopsided jobs had worse odds than 1 in 1,000 | Fixed: [bug 295](bugs/295-lopsided-job-has-worse-odds.md) |
| A random 5% can lose keys | No fix is possible |
| Small or lopsided jobs need `recover` | No fix is possible |
| After ranks leave, a write needs fewer nodes | No fix is possible |
| An error exit can leave a range with one copy | A choice. It could be changed |
| A node that dies during `open` fails the start | Partly fixed: [bug 425](bugs/425-death-during-open.md) |

## A random 5%

With *c* copies, any set of at least *c* nodes can contain all holders of a key. At 2,000 nodes 5% is 100, so only 101 copies rule that out. Coding does
not help: a key that survives every 100 deaths has a part on 101 nodes or more, and each put must reach them all.

## Small jobs

Say that the survivors of some failure carry on by themselves, and that the nodes which failed could have done so too. Cut the cable between the two sets
instead. Each side sees just what it saw before, so both take writes, and two conditional puts win. So of two disjoint sets, only one may carry on unaided.

- With four nodes or fewer, two crashes leave a set that is disjoint from another that two crashes leave. One of them must wait.
- With two domains, the loss of either leaves the other. One must wait.
- With fewer than three nodes outside the largest domain, its loss leaves no room for a write that survives two more crashes. Carrying on would
  break the first promise in silence.

`close` and `leave` wait for the same reason: the others may be at work behind the cut, and need these copies. `recover` supplies the one fact that no
rank can learn. On one machine the kernel supplies it, and the job closes by itself.

## Fewer nodes after ranks leave

Once only two nodes run ranks, no write can survive two crashes, wherever it is put. The floor falls only then, and only to all that stay. The other
choices are to refuse the last workers' writes, or to keep leavers from exiting, which is what `close` does. A program that wants the promise to its end calls that.

## Error exits

A rank that exits with an error tries a whole hand-over for 5 s. It then goes if each of its ranges has another holder that is up, and so counts as a crash.
Two of them are within the first promise, and more lose nothing by themselves, where as many crashes could. If it waited for a whole hand-over, a failed
program in a full or shrinking job would never exit, and its launcher would neither report nor restart it.

## A node that dies during `open`

No write has been acknowledged yet, so only the start is lost.

| The node dies | What could be done |
|---|---|
| Before its ranks register | Nothing tells it from a slow one, and its site is unknown. The job can only wait for those ranks to be started elsewhere, as it does |
| With rank 0, at a rendezvous or inside MPI's all-gather | The others know only rank 0's address, or the communicator is broken. The launcher must start again |
| With rank 0, in a shared directory | Its heir launches the job: [an heir for rank 0](heir-of-rank-0.md) |
| After its ranks have registered | The job launches without them: [bug 425](bugs/425-death-during-open.md) |
