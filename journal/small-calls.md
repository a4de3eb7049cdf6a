# What limits small calls on one machine

Supersedes, in [packets.md](packets.md), the parts on `erase_prefix`, on the whole step and on what was not tried, and in
[io-loop.md](io-loop.md) the rule for when polling rests.

## The problem

With two ranks a core, batches of small calls ran at 0.64 times Valkey's rate and single calls at 0.96. The aims were 1.3 and 1.8. Both were also
4 to 8% slower than b7aa303. Prototypes on 8 cores had promised 1.5 to 1.7 times from one leader for each replica group, 1.28 from a second read of the sockets,
and 1.1 from link-time and profile-guided optimization.

Unless said, figures are thousands of calls a second on an idle VM with 32 cores, from `holdfast bench --copies 3 --keys 100000 --seconds 0.8`.
Variants took turns, and every run is shown. Runs of one variant differ by up to 20%, so a gain under 10% proves nothing.
"Window" is `--in-flight 32`, and "batches" adds `--batches`.

## The largest loss was in none of the plans

The first runs were meant to confirm the prototypes. None of them gained anything, and batches ran at 350 with polling and at 530 without it.

A caller that waits polls, and yields between polls. One yield of over 1 ms was taken for a computing thread on the core, and polling then rested for 50 ms or more.
But a busy rank also keeps the core for that long. So some ranks polled while others slept, and that mix was worse than either kind alone. We did not trace why.

| 64 ranks | Window | Batches | One at a time |
|---|---|---|---|
| Rest after one slow yield, as before | 650, 583 | 350, 368 | 196, 215 |
| Never poll (with one leader) | 622, 628 | 528, 532 | 124, 126 (without) |
| Yield before every poll, and rest as before | 627, 607 | 352, 357 | 194, 219 |
| Rest once slow yields take half of the time | 673, 572 | 682, 657 | 202, 197 |
| The same, and yield before every poll | 683, 724 | 690, 678 | 182, 180 |
| Never rest | 702, 770 | 635, 585 | |
| Never rest, and yield before every poll | 748, 794 | 592, 470 | |

Never resting is a disaster beside a real computation ([io-loop.md](io-loop.md)). So `YieldJudge` rests when slow yields have taken eight ninths of the polling time, which a computing thread
does and a rank does not. Learning that costs 20 ms, once: only quick yields undo it. A rank also yields first if it has kept the core for 100 µs, which
helps the window and leaves single calls alone. Beside a computing process on each of 4 cores, single calls ran at 5.2, 4.8 and 5.4, against 4.8, 5.0 and 5.5 before. Letting a call poll for 20 ms and not 5 changed nothing (606, 590, 663 against 694, 658, 619).

## Acknowledgements, again

A get is answered a round after it arrives. The socket had been emptied by then, and Linux acknowledges when a read empties it after two small segments.
Now up to three messages stay in the socket until something is sent on it, or it has been idle for 55 ms.

| Bare acknowledgements a call, before chains; 40 ranks on 4 cores, two hops, 4 copies | Before | After | All segments |
|---|---|---|---|
| 38 calls a second a rank | 1.54, 1.53 | 0.70, 0.69 | 13.4 to 12.5 |
| 120 | 1.07, 1.06 | 0.11, 0.11 | 12.1 to 11.2 |
| A window on 32 ranks, direct, 3 copies (one run) | 0.32 | 0.10 | 2.04 to 1.77 |

The first version never emptied the socket, and bare acknowledgements all but vanished: from 16 to 4% of the segments with a window, and from 6 to 0.1% one at a time.
But the kernel then sent tail-loss probes. A congestion window counts segments, so a sender of small messages that get no answer can run out of it and wait for a timer.
Hence the limit of three. Leaving up to 4 KiB, to save system calls, cost a quarter of the rate of single calls on 4 cores, as each peek walks all that is left.

On loopback an acknowledgement is cheap. The first version gained nothing in rate (562, 628, 648 against 716, 596, 763 with a window, and 215, 204, 210 against 214, 203, 204 one at a time), and the last was not timed alone.
It counts where packets are the limit.

## What lost

**One leader for each replica group** (08733fd, removed by the next commit), with one log or with a log for each range. The rows of small calls on 64 ranks never rest, but for the pair 690, 678. The window's first row has 300 µs between turns.

| | Every rank leads | One log | A log each |
|---|---|---|---|
| 64 ranks, window | 710, 835 | 796, 762 | |
| The same, with uniform keys | 681, 698 | 800, 901 | |
| 64 ranks, batches | 592, 470; 690, 678 | 805, 618 | 770, 649 |
| 64 ranks, one at a time | 200, 218 (no peek) | 208, 233 | |
| 32 ranks, window | 1,162, 1,064 | 966, 1,009 | 1,028, 964 |
| 32 ranks, one at a time | 212, 250 | 218, 213 | |
| 64 ranks, gets of 1 MiB (one run) | 13.6 | 13.0 | |

It saves a fifth of the segments with a window, and two fifths in batches. Under skew the hottest leader takes that back: with batches a third of all time was then spent polling.
With one rank a core, which is how jobs run, it loses a tenth. Two more costs are by reasoning. With one log, a dead rank's whole memory is rebuilt on one neighbour, and not on four or five.
And 8 planes do not divide over a group of 5 nodes, so some nodes would lead twice as much as others. The gain that it has on a network at its packet limit comes from shared rounds, which need no leader.

| Idea | With | Without | Why not |
|---|---|---|---|
| Yield and read again before sending; window | 712, 845 | 748, 794 | Within the noise, with as many segments |
| The same, batches | 606, 555 | 592, 470 | Within the noise. It gained a fifth only while the poller rested wrongly |
| At least 300 µs between a rank's turns; 800 µs | 710, 835; 652, 687 | 748, 794 | As many segments |
| Two hops over 32 links, so that hops gather calls | 519; 611 with 200 µs between turns | 748, 794 | More segments, not fewer |
| No peek, window; one at a time | 655, 582; 209, 220 | 650, 583; 196, 215 | The acknowledgements cost what the system call does |
| Pinned ranks, window | 681, 677 | 650, 583 | Not the library's choice |

**Link-time optimization** left our code's share of the profile where it was: 32.9 and 33.9% against 34.3 and 34.4 with a window on 4 cores, and 29.9 and 31.9 against 31.3 and 30.2 at 47 calls a second.
That is 1% of the time at best, for 3 core-minutes a link, so it was never put in the build. We had expected the cold code of a light load to gain most. Profile-guided optimization was not tried again.

## The regression

Profiles of the two releases (24 ranks on 4 cores, window) gave 58.2 CPU-µs a call against 55.4. The second window that each call passes, for its node, added 2% of the time. The peek adds a system call to each read,
and was measured at 2% when it was built. Both stay: the one keeps a hot node from collapse, and the other saves packets. Nothing else stood out, and no function of ours is above 2%.
**So the regression is not removed.** With one rank a core it is still 4 to 6%.

## The limit

From flat profiles of the whole machine, with the kernel's functions sorted into the first two rows by hand.

| Share of the time, 64 ranks | Window | One at a time |
|---|---|---|
| Kernel, sending and receiving | about 59% | about 40% |
| Polling and switching between ranks | about 7% | about 36% |
| Our code, the benchmark and `malloc` | 34% | about 24% |

**With a window the cores are full, and packets cannot be shared.** A call costs about two segments at 11 to 13 µs each, twice the cost of a loopback send between two warm sockets, presumably as 4,032 sockets are touched from two cores each.
2,048 calls are in flight on those 4,032 directions, so a request or reply nearly always travels alone. Valkey's best shape has two shards, so 32 calls are two packets each way. To reach 1.3 times its rate a call
may cost 30 µs, and the kernel alone takes 27. That needs fewer servers, as with guests of `holdfast serve`, or memory shared within a machine.

**One at a time, the job is a closed queue.** 64 calls circulate among 32 cores, which keeps them about 64/95 busy whatever the code does; the profile agrees. The rest is six messages at 16 µs, of which TCP takes 10.
The aim of 1.8 allows 58 µs of work for a call, which is less than TCP's part. Only fewer messages would do, as leased reads show.

## `erase_prefix`

| Step | 4 million keys, 8 ranks on 4 busy cores | 10 million keys, 32 ranks on 32 cores |
|---|---|---|
| Before | Not run; 2.5 s for half as many | Not run; 0.48 s for a tenth |
| Keys point into their page or entry, with no string for each | 4.5 s | 2.9 s |
| The scan goes on while up to 32 pages are erased | 2.4 s | 1.6 s |

Keys of 16 bytes are one too long for a string's own buffer, so each was allocated about ten times on its way. But the larger loss was that the caller waited for one step's erases before it asked for more pages.

## The busiest idle rank

One rank in 32 sends its heartbeat by timer, and the others pass the wave on. Those pacemakers woke 22 to 26 times a second, and the others 11 to 14. We had taken them for the council's seats.
The duty now moves along the ring each second, and no rank woke more than 16 times a second. Of 1,000 ranks the busiest used 0.13, 0.11 and 0.14% of a core, against 0.21 in each run of b7aa303,
so the aim of 0.1% is still missed. The median rank uses 0.07 to 0.08% for about eleven wake-ups a second, and only a longer heartbeat period would lower that.
Moving the duty by each rank's own count of idle seconds was worse, with up to 20 wake-ups: the counts drift apart.

## Where it ended

[docs/performance.md](performance-0.4.0.md) has the comparison at 41c00be, with the other work of the same days. Its misses:

| Row | Times Valkey, and the aim | The limit |
|---|---|---|
| Window | 0.89 for 1.3 | [Packets that cannot be shared](#the-limit) |
| One at a time | 1.13 for 1.8; leased 1.78 for 2 | [Six messages](#the-limit). It is 6% below b7aa303, and chains are one cause |
| Gets of 64 KiB and 1 MiB, puts of 64 KiB | 0.87, 1.25 and 1.57 for 1.2, 1.5 and 2 | See [fast-blocks.md](fast-blocks.md). Gets of 1 MiB made 1.50, 1.20 and 1.15 in the three rounds, of which the first had the quietest host |
| The step on 256 ranks | 1.34 for 2 | Below |

**Chains cost single calls.** With the other changes in place, chained against direct rounds gave 211, 222, 219 against 229, 221, 225 on 32 ranks; 190, 153, 154 against 176, 186, 177 there at 4 copies;
and 188, 202, 216 against 227, 219, 195 on 64 ranks. Asking directly from 2,000 calls a second a range, and not 10,000, should remove that. The change gives every seed another run, and
`BadLinks.RandomLossIsTakenForNeitherACutNorAWrongMtu` then failed on one of its three. That test also fails on 4 of 40 seeds without it, so the detector must be mended first.

**The step** keeps the cores over 90% busy. One rank spent 24 ms of it on its put, 18 on the small calls, 56 waiting for the slowest rank, and 41 on its gets. Copying, hashing and checking bytes
were only 12% of the profile, and waking, switching and yielding about a quarter: with eight ranks a core, nearly every message finds its rank asleep. Not polling at all gave 69 against 66, in one run each.
Those runs were at d66c9a7, with 100,000 keys, and made 1.65 times the rate that Valkey had with a million on the same VM. The last comparison gave only 51, 61 and 50, with a million keys and a busier host.
We did not find out whether the host, the keys or the changes in between explain that.
