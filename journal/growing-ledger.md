# A ledger that grows

An adaptive search finds its tasks as it goes. A ledger had a fixed count, so a model testing an ensemble opened one for each generation, and every worker waited for the slowest task of each.

## The invariant

Written before the code. Each step below is one conditional write of one page.

1. A task *exists* if it is one of the first `count`, or its page has its payload. Nothing but retiring takes a payload away, and a place never gets a second one.
2. An index is *reserved* by one `add` to a counter, before anything is written for it. So no two writers have the same, and the counter is above every task.
3. The write that finishes a task also stores its *brood*: the first reserved index, and the payloads. It happens once, so each task has at most one brood. What a loser reserved never exists.
4. Anybody may copy a brood into the children's pages, any number of times. It is removed only after all its children exist. **So each child of a finished task exists, or is in a brood, and no other child ever does.**
5. `add` makes its task exist only on a page that is not *fenced*, and with an index reserved before the seal.
6. The ledger ends only if, at one instant, it is sealed, no page has a brood or an unfinished task, and each page with an unused index is fenced. No claim stands then, so no finish can follow, and by 5 no `add`.

To see 6, a process reads the counter, the unmarked pages in rising order, and the counter again. A child's index is above its parent's, so a page that is at rest can get no work from a later one. A page is marked as done only when it is full, finished and without a brood, and so never changes again.
All of it is in the store, so a snapshot, which is one instant, keeps it.

## Where a child's index comes from

| Option | Why not, or why |
|---|---|
| Children first, as tentative, and then the parent's finish | A third write for each page, to make them count. Reasoned about, not built |
| A log of children | A repeat by another process appends them twice, and a log lies in one range. Not built |
| One record with the count and the pending broods, changed by conditional puts | Indices have no gaps, but all finishes of a job race for one key. Not built |
| **`add` on a counter, and the brood in the parent's write** | Chosen. The counter has no conflicts. A loser or a crash leaves unused indices |

Claims, leases, takeovers, failed tasks, seats and retiring are the fixed ledger's own code. A page has 8 tasks instead of up to 32, as idle workers all come to the last one.
A page with an unused index is never marked as done, so each fault leaves pages that idle workers keep reading. Nobody may fill the gap, as its owner may only be paused.

A reset can take a page, and with it the only record of its tasks. An empty place then looks like an unused index. So the ledger is `Lost` after any reset, rather than end early.

## Figures

`bench/growing_ledger.py`: 16 ranks on two cores of a busy machine, with uneven tasks. Three trees each, the two ways in turn. The free queue is computed, with no cost for a call.

| Tasks, and their mean time | Free queue | Growing | A ledger for each generation |
|---|---|---|---|
| 635 of 50 ms | 2.04 to 2.21 s | 2.36 to 2.48 s | 3.09 to 3.46 s |
| 6,350 of 50 ms | 19.9 to 20.1 s | 22.1 to 22.2 s | 22.6 to 23.0 s |
| 6,350 of 5 ms | 2.0 s | 5.4 to 7.5 s | 4.2 to 4.5 s |

Generations lose a fixed time at each one's end, which matters less the wider they are. In the last row the two cores are the limit, and growing loses: a task takes 4.3 writes and 4.1 reads, against 2.4 and 2.7.
A parent pays three writes more than a leaf: the counter, its children's page, and removing its brood. The last could ride on the next claim, which would save about 0.4 writes a task. That was not tried.

## Wrong guesses

- The first check for the end read all open pages twice, lest a child move to a page that had been read. Its test could not be written: a child's index is always the higher.
- A brood was left to its maker for 250 ms, and then everybody helped. With 30,000 children of one task, all 16 workers then copied the same pages, and none ran a task: 25.5 s in all, in one run.
  Now a process helps only if no child has come for that long, which it finds by bisection: 18.8 and 19.7 s. The maker copies one page after another, so its finish took 17 to 18 s of that, while the others worked.

## A second reading

A model testing the ledger went through the invariant call by call, and found no way to a second child or an early end. Six guests then worked off a tree of 1,051 tasks while two ranks and a guest were killed and three processes paused.
Each child was there once, and each task was won once, in that one run. It found three other faults:

- **A gap is as large as the finish that left it**. One of 20,000 indices stopped four idle workers until the run was stopped, after 50 s: [bug 4480](bugs/4480-unused-indices-stall-a-growing-ledger.md).
- A repeat with other children got the same indices, where a late put of the first try could replace a payload: [bug 4481](bugs/4481-late-put-changes-a-childs-payload.md).
- A finish that ended `Full` kept the payloads that it had stored, and so kept the store full until the ledger was retired. It now erases them.

A repeat with another *result* of over 64 bytes used the first try's key, as in a fixed ledger: [bug 4610](bugs/4610-late-put-changes-a-repeats-bytes.md).
