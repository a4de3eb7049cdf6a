# A task that crashes its owners

## The problem

A model testing the manual's ledger loop made one task segfault. The ledger gave it to the next idle rank at once, and ranks hold the data: 49 of 64 ranks died in 2 s.
A Python exception does the same more slowly, as each owner leaves in turn (6 of 6 ranks at b9d89b05). Four demands pull against each other: stop after two
deaths, never fail an innocent task for a pause or one lost chassis, keep every range on its floor, and add nothing to the cost of 40 million ordinary tasks.

## What counts as a crash

| Option | Result |
|---|---|
| Count claims, as a user can with `add` | Tried by that model: 2 deaths, and 8 with four bad tasks. But pauses and short leases count too |
| Count the owner if it is dead at the takeover | By reasoning: a process that writes a core file is silent first, and one that outlasts its lease is up. Neither would ever count |
| Count distinct domains | A job of one domain never fails a task |
| **Keep the earlier owners in the page, and judge them all at each takeover** | Kept |

A restart, and an exit without `close`, count as crashes. Fortran's `stop` exits with 0, so the status is no guide. A drain, a close and the end of a job do not count.
Owners that overlapped in one domain count once, as do those of a domain that is wholly down. A rank of the dead owner's domain leaves the task to others for 5 s.
That is a timer, because a chassis that dies node by node and a bad task that only one chassis works on look the same.

No view knows about guests. Asking whether a guest is still connected was rejected, as guests move between gateways. A guest now tells its gateway when it moves or closes,
and the gateway remembers the last 1,024 that vanished without doing so.

## Second tries

| Option | Result |
|---|---|
| One lock for the job | A chassis's 512 tasks would run one after another |
| Each rank checks only its own ranges | Two bad tasks can go to two holders of one range |
| **One list of the ranks on second tries; a rank enters if the store can lose them all** | Kept. Only takeovers touch it, by a bit in the claim's ID |

Where no repair can make a rank spare, the floor and the innocent task cannot both be kept. After failures in one domain the task is tried, since a job of four nodes
has always survived a killed worker. A crash then stops ranges, but loses nothing. After failures in several domains it is set aside.

## Failed tasks

A page with a failed task is never marked as done, so putting the task back changes only that page. Marking it would have needed a new tree of 1.25 million pages for each retry.
The last watchers find that only failed tasks are left, and pass that down the seats. The news names a page's version, so a retry voids it.
An index of pages keeps `failed` and `retry_failed` under 20 calls together among 40 million tasks.

`result` of a retired ledger was `None`, like an unfinished task's, and the shipped example then printed a total of 0. It is now the error `Retired`.

## Figures

Simulated, one run each: `holdfast sim ensemble --nodes N --slow-task 3 --lose-domain kill|power`. Each rank has one task of 3 s, and an eighth of the nodes fail.
The figure is how much later the ledger ended than it could have.

| Ranks | Power lost, first version | Power lost, final | Killed |
|---|---|---|---|
| 512 | 2.54 s | 0.03 s | 3.05 s; 10.06 s with tasks of 10 s |
| 4,000 | 3.08 s | 0.05 s | 3.22 s (first version) |

So killing a domain's processes costs one more round of tasks, as not all second tries fit at once. A calm ledger of 40 million tasks on 256 simulated ranks makes the same
35,072 calls for 16,384 tasks as before, and a claim takes 327 us against 326. A page is one byte longer.

On 16 real processes in four domains, with 4,000 tasks and each rank checking its puts and gets, one run each:

| Faults | Crashes by tasks | Failed | Finished twice, or wrong values |
|---|---|---|---|
| One bad task | 2 | That one | 0 |
| Three bad tasks | 6 | Those three | 0 |
| Ten pauses of up to 3 s | 0 | None | 0 |
| A chassis killed over 1.2 s | 0 | None | 0 |
| That, and a bad task | 2 | That one | 0 |

## Wrong guesses

- Every silent owner was first given 2 s to turn out dead. That cost each power loss as much. A node or domain that is silent as a whole is now taken over at once.
- Those takeovers seemed innocent, and so skipped the list. Three bad tasks among them lost blocks ([bug 2420](bugs/2420-second-tries-after-power-loss-crash-keepers.md)).
- A restarted rank was kept from its own old task as a neighbour. An existing test caught that. A restart shows that the domain is not going down.
- A silent rank's second try blocked the others for its whole lease, which may be endless.
- Waiting for repair seemed cheap, but repair itself waited 30 s for silent ranks ([bug 1200](bugs/1200-second-try-waits-for-silent-ranks.md)).

## A task that outlasts its lease

| Option | Result |
|---|---|
| At most `max_crashes` owners at once | By reasoning: two owners that hang would block a task in a job of any size |
| **As many as the store can lose, by the list of second tries** | Kept ([bug 2007](bugs/2007-slow-bad-task-takes-the-store.md)). It may crash more than two ranks: 3 of 8 in that case |
| Only while every range would keep serving | Two owners that hang blocked a task in any job of three copies. After a wait, it is now enough that repair would follow ([bug 2422](bugs/2422-task-of-two-hung-owners-is-never-taken.md)) |

## Many bad tasks at once

Two limits on first tries were tried, as a gate on `SecondTries` before each task. Simulated: 16 nodes in four domains, no blocks, 320 tasks of 0.2 to 0.3 s that crash at their end, and no restarts.
Each cell has the runs, of ten, in which within 40 s data was lost, and in which a range had stopped.

| First tries | Time with no bad task | 2% bad | 10% bad | All bad |
|---|---|---|---|---|
| Free | 5.1 s | 0; 3 | 0; 10 | 10; 10 |
| **Wait for a margin once ranks have died in two domains** | 5.1 s | 0; 0 | 0; 2 | 10; 10 |
| All enter the list | 19.7 s | 0; 0 | 0; 0 | 0; 0 |

Until its first crash, a ledger of bad tasks looks just like a sound one. So any rule that lets a sound ledger run in more ranks at once than the store can lose lets a bad one do so too, and all may then crash together.
A slow start does not help, as the first tasks may be sound. Only the last row is safe. It idles three ranks in four for ever, and a program whose ranks each claim a task and then meet would hang.
The middle row saved no data in these runs, and would stop sound ensembles after scattered failures until repair is done. It was dropped at first for that. It has since been built, as an outage is worse than a pause, and it waits only while repair can help. The rest of [bug 1120](bugs/1120-bad-task-takes-the-store.md) is closed by this argument.

## Left

- First tries are not limited until ranks have died, so many bad tasks at once can still take the store.
- A job that is down to one copy takes tasks over though their crashes would lose data.
- A task that freezes its owner is never failed. Its second try goes ahead after 2 s even with no spare rank, unless that could lose data, and later ones wait 8 s, 32 s and so on.
