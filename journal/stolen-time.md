# A machine that its host starves

Adds to [starved-machines.md](starved-machines.md), and is change 1 of [where-the-time-goes.md](where-the-time-goes.md#five-changes-the-likeliest-to-help-first). All figures are simulated.

## The problem

Blocks queue at the primaries of a virtual machine that loses over half of its time. Its link is busy, which acquits it, and no other program runs there, so it was not starved either.

[Earlier scenes](weak-machines.md) suspended such nodes at once, as their links of 25 Gbit/s were almost idle. With 0.6 Gbit/s for eight ranks, as on the real machines, they stay in and the queue appears.

## The rule

A node is also starved if all of this holds. The last two must hold against half of the others in a survey.

| Condition | It spares |
|---|---|
| Its host kept over half of its machine's time in three of four periods of 0.5 s | A short spell, and a machine that is mostly idle |
| What was left is under 0.45 of what a peer had | Half speed, and a job whose machines all lose alike |
| Its probes took twice as long | A loss that holds up nothing |

Beside peers that lose 12%, that is a loss of 60%. The council's limits are as for any slow node.

A rank whose processors lose over 45% adds its machine's figures to its answers unasked, and the survey then asks everyone. So a job without stolen time sends no more probes.
A rank that is probed reads `/proc/stat` at most four times a second for this, and every 10 s if the machine has never lost any time.

A suspended machine wants less, and so loses less. It stays out while it gets under two thirds as much of the time that it wants as its peers do, and loses over a fifth of all its time.
Without that fifth, an idle machine's wait at each waking might keep it out for good. The price is that a machine without calls of its own returns after its probation of 20 to 80 s, and is found again.

## Options

| Option | Verdict |
|---|---|
| Count stolen time only in the old rule's last condition | Not built. Its first wants a rank that is offered a third of a peer's share, and a thread's figures need not show time that is stolen while it runs |
| Hand over only the primaries | There is no such means. A bench serves no blocks, and a drain copies everything. A suspended node keeps its places for 30 s, and its fragments for 2 minutes |
| Also ask for a later answer than the peers' in each period | Built and removed. Where all answers are equally late, one examiner found the node starved in 5 of 40 runs, with or without it. Two never did, so nobody was suspended |

## Results

`holdfast sim noise --nodes 30 --nodes-per-domain 5 --copies 0 --block-megabytes 30 --check-one-in 16 --slow-nodes 2 --processor-slowdown 24 --gigabits 0.6 --packet-bytes 60000 --seconds 20`.
"Before" is the same build without `--stolen`, so that no kernel tells of a loss. Seeds 1 and 2, where there are two figures.

| Scene | | A block's longest stall, s | Blocks' errors | Burst, s | A small call's stall, s | Ranks suspended |
|---|---|---|---|---|---|---|
| `--slowdown 4 --block-calls 0.5` | Before | 20.1, 21.0 | 342, 330 | | 0.52, 0.67 | 0 |
| | After | 3.4, 1.3 | 13, 0 | | 0.40, 0.66 | 16 |
| `--slowdown 2.8 --burst-blocks 32 --block-calls 0.05` | Before | 15.1, 23.2 | 588, 778 | 24.6, 27.8 | 0.76, 0.87 | 0 |
| | After | 4.5, 4.5 | 142, 104 | 17.9, 17.8 | **1.13, 0.91** | 16 |
| The same with `--slowdown 2` | After | 2.1 | 7 | 15.0 | 0.28 | 0 |
| `--slowdown 2.8 --block-calls 0.5` | Before | 0.69 | 0 | | 0.24 | 0 |
| | After | 0.66 | 0 | | 0.16 | 16 |

No healthy rank was suspended. The last scene also ran for 70 s: each weak rank was suspended once, and no block was rewritten.

## The verdict

`holdfast chaos` treats a machine as under a `slow` fault while it keeps under half of what the median other machine does, over 2 s. Its calls must still end in time, and other callers' waits for it count.
The store's 0.45 is below that half, so that the two seldom disagree. The timing of the fixed sum excuses nothing.

## Left open

- The limits for a return are guesses, as no real suspended machine's stolen time was read.
- After 2 minutes out, a machine's fragments are rebuilt elsewhere. That was not simulated.
- A machine that is out as the load ends may leave ranges short, which fails the acceptance run.
- A machine that loses 45 to 60% stays, and may be overloaded. A sudden spell can still break promise 4.
