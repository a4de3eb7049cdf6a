# How often waiting ranks look at the directory

This supersedes the pace of polling in [startup.md](startup.md).

## The problem

The manual said that waiting ranks make under 5,000 opens a second in all. That was arithmetic, for one state, long after the start. To measure it, 40 to 64 real ranks were
told that the job has 16,000, and ran for 60 s under `strace`. The table gives their opens of the directory and its files a second, scaled to 16,000, by the time since each rank's first.

| The ranks wait for | Before: first second | 1-5 s | 5-20 s | Later | Now: first second | 1-5 s | 5-20 s | Later |
|---|---|---|---|---|---|---|---|---|
| Rank 0, in an empty directory | 570,000 | 33,600 | 8,700 | 4,900 | 51,000 | 3,600 | 3,400 | 3,400 |
| Rank 0, which has yet to make it | 854,000 | 51,000 | 13,000 | 7,800 | 68,000 | 4,800 | 4,500 | 4,500 |
| Rank 0, in a killed job's directory | 568,000 | 43,600 | 38,700 | 38,800 | 99,000 | 3,400 | 3,400 | 3,400 |
| Their collector | 762,000 | 84,000 | 58,500 | 8,600 | 69,000 | 4,300 | 4,500 | 4,000 |
| Other ranks, once registered | 64,000 | 0 | 0 | 0 | 48,000 | 0 | 0 | 0 |

The first second now holds little but each rank's first look, which no pace can remove. The rest came from a pause that began at 4 ms and doubled, and from a cap that applied in only one of the states.
The samples have no collector, so add their share: 126 of them look every 1 to 2 s, and more often at first, which is about 230 opens a second.

## Options

| Option | Opens | Slowest `open` of 1,000 ranks on three cores, two runs | A late rank 0 at 16,000, by arithmetic |
|---|---|---|---|
| A pause that doubles (b7aa303) | As above | 1.2, 1.7 s | About as long again as it was late, up to 18 s |
| The full pause from the first look | Within the limit | 2.3, 2.4 s | Up to 18 s, even if it was 1 ms late. The goal for a start is 10 s |
| One poller for each host | Not built. It must know how many ranks wait behind it, and have a successor | | |
| **One turn a period for each rank, spread by the golden ratio, and the first of a host to register wakes the others** | Within the limit | 1.4, 1.8 s | About 2 s, with eight ranks a host |

The waking is a name in the host's abstract socket namespace, so it costs the file system nothing. If it fails, as between containers, each rank still has its turn.
A look also costs three opens instead of four, since the directory is opened once to refresh NFS's cache, and not once for each file.

`holdfast launch` had the same fault: all eight tasks of a node polled for the roster. Now one does, and the others watch it by the same kind of name.

## Beside the last release

The manual's start-up and snapshot figures were taken again, on three cores, with b7aa303 run once on the same cores.

| | b7aa303 | Now |
|---|---|---|
| 250 ranks: slowest `open`, `close`; median descriptors | 0.24 s, 0.22 s; 14 | 0.22-0.32 s, 1.3-1.6 s; 261 |
| 1,000 ranks: the same | 1.2 s, 1.1 s; 14 | 1.4-1.7 s, 2.8-3.2 s; 94 |
| 1,000 ranks: median idle share of a core | 0.06% | 0.18% |
| 4 million small keys: save, restore | 1.4 s, 5.8 s | 1.3 s, 6.4 s |
| 1,024 values of 1 MiB: the same | 1.7 s, 2.3 s | 2.1 s, 2.8 s |

So idle ranks hold more links and cost more than they did. That was not traced. b7aa303 also failed to finish within 60 s in one of three runs at 1,000 ranks, and in both at 2,000, where this version finished.

## Still weak

- Guests that wait in `attach` do not know the job's size, and look every 2 s each.
- The figures for many hosts are arithmetic. On one machine every rank is a neighbour of all others.
