# Who watches a ledger's last tasks

Supersedes "A ledger's end" in [ensembles-finished.md](ensembles-finished.md).

## The problem

At a ledger's end every rank is idle. Each climbed to the root of the tree of finished pages, went to the same few unfinished ones, and did so again after each pause.
Pauses that grew with the job halved that, and delayed a takeover by up to 16 s.

The old count was of calls made, without waits. It is now of requests that reach the key's primary. That showed a second hot key: each pause was a new wait on the
ledger's header, and on 256 ranks with one slow task 45,723 of those arrived.

## Options

Only the last was built. The faults of the others are by reasoning.

| Option | Fault |
|---|---|
| A fixed few watch, and the rest wait | When they go, thousands race for one key. And four watchers need minutes to go round 16,000 unfinished pages |
| Each rank watches only the pages near its own | A lone user of the ledger never finds the rest |
| A rank moves on to a larger part when its own is finished | One slow task keeps it from a dead rank's task elsewhere |
| All wait on the header for the end | Hops merge only the waits that meet there |
| **A knock-out tournament for 2,048, 256, 32 and 4 seats** | Kept |

A process first looks as far ahead as eight ranks' shares. Then it takes all the seats that it can. Where it loses, it watches a part that is the larger the further it got,
and waits for that seat. So a page has at most four watchers a round, eight processes wait for a seat, and a lone process wins every round and watches everything.
A seat is handed on when its holder finds a task, is free once a view has the holder as stopped, and expires after 4 s without renewal. The end is passed down through the seats.
No claim depends on a seat.

## Figures

All simulated, one run each: `holdfast sim ensemble --nodes N --tasks T --tasks-per-rank 1000000 [--slow-task 10]`. "Before" has the growing pauses.

| Ranks | Tasks | Requests at the busiest key: before | After | The ledger's time, ms: before | After |
|---|---|---|---|---|---|
| 16,000 | 320,000 | 44,436 | 5,015 | 282 | 93 |
| 1,024 | 200,000 | 4,087 | 1,172 | 213 | 219 |
| 4,000 | 16,000, one of 10 s | 75,171 | 1,801 | 10,008 | 10,010 |
| 1,024 | 100, one of 10 s | 40,528 | 3,045 | 10,006 | 10,008 |
| 256 | 1,024, one of 10 s | 45,723 | 1,942 | 10,007 | 10,004 |

**The first version was slower where work is uneven.** Only the last round's winners came upon far work, four at a time. Now a seat that is handed on names the page where
its holder found a task, and all who waited for it look there, which wakes their own waiters in turn. The pause also starts afresh with a new part; the two were not measured apart.
With the measuring program changed by hand, on 512 ranks and 20,000 tasks (ms, and requests at the busiest key):

| | Before | Seats alone | With leads |
|---|---|---|---|
| The first 1,000 tasks take 200 ms each | 1,100; 13,306 | 1,681; 2,197 | 681; 4,528 |
| 32 ranks drop a task, whose lease is 1 s | 1,289; 13,401 | 1,220; 799 | 1,221; 844 |

One seed in 400 said that the audit never ends. It did end, after 77 s of its 60, as it read 4,455 results one by one over slow links. Its limit now grows with the tasks.

## Left

- At 16,000 ranks the busiest key is still high in the tree, with one request for every three ranks. Who sends them was not traced.
- Each rank still reads the header to open a ledger, which these counts leave out. With far fewer tasks than ranks, all ranks also look at their first page and its mark.
- A successor times a lease from its own first look. A holder that vanishes unseen, such as a guest, costs 4 s for each of its seats that the successor needs, 16 s at most.
- A whole ledger of 40 million tasks was not run, nor was the end measured on many machines.
