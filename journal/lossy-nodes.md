# Finding nodes that lose packets, on crowded cores too

Adds to [slow-nodes.md](slow-nodes.md). Real figures are the longest wait of a repeated put in `cases.overload.repeated_call_starves`: three of 16 nodes have 2 Mbit/s and lose 30% of what they get.
"Crowded" is three such jobs and three spinning processes on three cores. The table's runs were cut to 7 to 15 s of load, so 16 s means that the put never got through.

## The problem

The case took 2.6 s in 0.5.0, and over its limit of 10 s in CI once the speed test had replaced the separate check for loss. Alone on three cores it took 2.5 to 3.8 s in five runs.
Crowded, it took 12 to 16 s in all of twelve. A trace of every survey, trial and ballot showed two causes.

**The speed test compares times, and crowded cores blur them.** A round trip of 20 ms stretched a survey to 3 to 6 s, in which a lossy node was seldom four times as late as its peers.
The peers' trials then read 1 MB/s, as their probes took the wait for a core for a queue and never grew. That acquitted a node which carried 0.6 MB/s.
TCP's counts meanwhile read 0.19 to 0.40 for the lossy nodes, and 0.00 for all others.

**The council's seats outbid each other.** Three of the first four seats were on the lossy nodes. A seat forgot a complaint once it had referred it, so each took another lossy seat for the chair,
gave up on it, and began a ballot with nothing to decide. Each such ballot made the real chair yield for twice its longest round trip, which the lossy nodes had made a second or so.
From the first complaints to the view took up to 5 s.

## The rule

It is still one rule: a node is slow if it holds up work while it does under a third of what a peer can. Only the evidence differs.

- A tenth of the packets lost in four half seconds, and far more than on the rank's median path, takes the place of the survey.
- One peer's trial ends as soon as it has shown three times the suspect's rate. Its probes allow for this rank's own late timers.
- A new complaint goes to every seat, and seats keep it. A seat that is called slow gives up the chair. Complaints that would change nothing get no ballot.

## Steps

| Version, each with those above it | Crowded runs | Longest wait, s | Why not |
|---|---|---|---|
| Before | 12 | 12.1 to 16.3 | |
| Loss alone convicts; complaints go to every seat | 6 | 2.4 to 3.6 | Up to 1.3 s was the council's |
| A slow seat gives up the chair | 18 | 2.0 to 7.5 | Seats still forgot complaints |
| Seats keep complaints, and begin no empty ballot | 18 | 1.9 to 2.7 | A full port with a short queue drops 15 to 29%. That suspended healthy nodes in 3 of 600 simulated seeds of overload |
| A peer must carry three times as much; one judge on each node | 9 | 2.9 to 4.1 | |
| The trial begins after two half seconds of loss | 9 | 1.6 to 3.7 | One rank's path carries only 20 to 40 packets in 2 s |
| Four judges on each node, and eight probes a second on a path that loses | 12 | 1.9 to 3.6 | None of the 600 seeds suspends a healthy node. But the probes took a full port's simulated loss to 30% and more, and it was suspended in 3 of 3 seeds |
| Two probes a second, after three losses | 3 | 2.1 to 2.5 | On simulated crowded cores, a node was still in after 4 s in 15 of 100 seeds |
| **From the first loss, if this rank waits for cores** | 4 | 3.5 to 4.4 | That happens in 3 of 100. These runs were whole, with seven jobs on the three cores and no spinners |

Not built: telling a full port by TCP's own round trip. Delayed and lost acknowledgements add 40 to 200 ms to it, and a switch's queue may be 1 ms.

The cost is one system call for each link in use, twice a second, as in 0.5.0.

## What more seeds showed

All simulated. `HOLDFAST_TEST_SEEDS` runs these tests on more seeds than CI does.

| Fault | Seeds that failed | Now |
|---|---|---|
| A machine that loses 15% went late, and its watchers' timeouts were still long when a chassis failed | 10 of 200 | The rule above |
| Where all links lose 5 to 10%, a survey found some node late by chance | 21 of 30 | Where most paths lose packets, a node counts as late only if most of its answers are |
| All links recovered between a survey and its trials, so a node of half speed seemed 25 times slower | 1 of 24 | The suspect must be late once more after the trials |
| As a whole network stopped losing packets, the first paths to recover spoke against the last | 1 of 12, in a draft | Other paths count at their worst of the last 4 s |
| A node of quarter speed took the test again and again, until the error of one trial passed it | 1 of 3, in a draft | To return it needs 40% of a peer's rate |

## Left open

- A lossy node that is suspended for silence before it is found slow returns once without a test of speed, and is found again in about 2 s.
- A machine of half speed behind a queue of 10 ms or less, on a tunnel whose limit is packets, drops a tenth of them and is suspended. With 20 ms that happened in 1 of 9 seeds.
- Where all ranks share one address, no path is a control. Loss is then left to the survey.
