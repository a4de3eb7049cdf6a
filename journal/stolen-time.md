# A machine that its host starves

**A primary that loses over a quarter of its time to its host leaves all coding and gathering to its callers.** That is on main.
Suspending such a machine was built too. It gained much in the simulator, did harm on real machines, and is kept as [a patch](stolen-time.patch) with its change of the verdict. It applies to 0e7216d8.

## On real machines

All runs were on the same 32 machines of 4 cores, one after another, once each. Hosts took about 17% of the time, and 50 to 64% of two or three machines', but not always of the same ones.
So a difference of a tenth means nothing. Only G and K went through the script; [their tables](where-the-time-goes.md#the-fifth-table) are with the others.

| Run | Build | Seconds until the last machine had stored its part of 204 GB | The longest put in storing |
|---|---|---|---|
| G | 1909273c, profile-guided | 186 (half: 172) | 114 s |
| H | 40235624, which once passed; only machine 0 was read | 144 | |
| I | With suspension; only machine 0 was read | 157 | |
| J | With suspension, and callers always code | 135 (half: 129) | |
| K | With suspension, and callers code if the primary loses over a quarter | 158 (half: 134) | 36 s |

- G's longest puts all had a sound caller, and one primary whose machine lost 59%. A primary codes the small blocks, which are over half of all.
- **Suspension only moved the trouble.** In K, 392 ranks were suspended in 1,091 views, against 24 in 539. A range was down to one copy of four, and 182 were short after the load. The longest stalls were as before, and the slowest call took 3.6 s against 2.1.
  Thirteen of the 32 machines were weak at some time. The simulated scene had two, which stayed weak, and the others had time to spare.
- J was as good as K or better. But with 16,000 ranks every fragment would then cost a dial, and the simulator's median put took 40% longer that way. The rule for stolen time changes nothing on other machines.
- The rule did not run without suspension at this size.
- H against G hints that storing has become slower since 40235624. One pair on such machines cannot show it.

A model reading the patch found that it could keep a machine at 50 to 66% of its peers' speed out for ever, and that its verdict also excuses a machine that is merely overloaded. Neither is mended.

The rest of this page is about the patch. Its figures are simulated.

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
