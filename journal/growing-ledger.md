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
