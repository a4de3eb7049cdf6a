# A refusal that needs no round trip

Supersedes "When to turn a call away" in [who-is-refused.md](who-is-refused.md), the first open point of [hops-admit.md](hops-admit.md), and
"Values of up to 128 KiB go in the log" in [moving-blocks.md](moving-blocks.md). The options that lost were switches in one build, and have no commits.

## Two faults, one cause

A write ended `Unavailable` only when its cancellation had been committed and heard. So its primary gave up 0.3 s before its origin did.

- **In a calm job that was too long.** A guest's 64 MiB at 20 ms on busy cores needs 1.2 to 1.5 s, at `ebc0968` too. That release gave it 1.6 s, and we 1.3.
- **On a full link it was too short.** A cancellation crosses four queues. At `b5b4b07`, 77 of 3,000 seeds of `holdfast sim --overload-alone` left over 1% of their writes unknown.

No constant mends both. We followed each unknown write of 17 failing seeds from its origin to its answer. The journal had blamed values that ride the log, but
in 10 of the 17 they were blocks. Nearly all of those had been cancelled, and **most had never left their origin whole**, which could have said so by itself.

## What was tried

Seeds that leave too many writes unknown, simulated. The seeds are the first 1,000 to 3,000, and other work moved their schedules between the groups of rows.

| Design | Failing seeds in 1,000 |
|---|---|
| `b5b4b07` | 28 |
| A sent write is awaited until 1.8 s, and cancelled at 1.5 | 23 |
| And the origin withdraws a block that has not left; a second window for pulls on one node; an overloaded origin asks for 0.5 s | 8 |
| And a window may pause for 3.2 s after an oversize message, not 0.8; more time for calls when the window's delay is long | 3 |
| The same, cancelled at 1.6 s, as a calm job needs | 7 |
| And the primary cancels sooner, by twice its peak round trip | 4.5 |
| Instead the primary says at once that it dropped a block; no withdrawal | 5.5 |
| **Both that and the withdrawal.** No block is left among the unknown writes of the failing seeds | 3 |
| The same without the 0.5 s; or without more time for a long delay | 3.7; 3.3 |
| The same with the pause back at 0.8 s | 5 |
| And a value over a fifth of the window is pulled, if the window is strained | 5 |
| The same, strained or not | 1 |
| A value over the whole window is pulled | 2 |
| **A value over half of the window is pulled** | 1 |

On 3,000 seeds that we had not looked at (from 500,001):

| | Too many unknown | A healthy rank suspended, or not calm |
|---|---|---|
| `b7aa303`, whose seeds have narrower jobs | 8 | 14 |
| `b5b4b07` | 77 | 13 |
| `bc088a6` | 7 | 1 |

So the last rows flatter the design by about two. Most of the remaining seeds that we read have values of 100 KB on links of 5 to 25 Mbit/s, and links that slow down in mid-flood.

## Why these

- **The grace** is what lets a calm put use all of its 1.6 s. Its price is that a write which is still unanswered then has 0.2 s to reach its caller, not 0.4.
  Only sent writes get it, and they are few. A rank whose timers have run 133 ms late gives none.
- **The withdrawal** needs no message, so no queue and no clock can spoil it. It does not cover a value that has left, nor a primary that is its own origin.
- **The notice** covers those. It is certain because an offer is never duplicated, the origin has made one attempt, and a primary never orders an expired block.
- **Pulling what does not fit the window** is `b7aa303`'s credit again. The trouble was first flights: every origin may send one value before it knows anything.
  Half of a window keeps a lone 64 KiB in the log with one rank on a node. With more ranks, a rank's first such put after a quiet spell takes nine crossings and a direct link, not four.
- **The longer pause** lost although it won seeds. After the network has stood still for a second, it would hold the next put for two more.
- **A pull from the own node** is answered at once, so it opened the receiver's window. One rank then asked a port of 20 Mbit/s for 12 MB.

We did not build a go-ahead from the origin before each block is ordered. It would make every cancellation certain, but costs every block two crossings.

## What went wrong on the way

| First try | Seen | Now |
|---|---|---|
| The origin kept an offer to itself, to learn how much had left | The block kept its name over two generations, and a stale release made a follower forget it: 0.84 s for a put | The sender sets a flag. The stale release is still possible where a name survives by other means |
| The grace, with calls still sent again at 1.6 s | The gate ended them there, and more seeds failed than before | A write past 1.6 s is only awaited |
| The time that a call needs had no upper bound | After a silence, calls were turned away at 0.2 s | 0.6 s at most, as before |
| A pull's window was chosen by its sender's node at each use | A crash, as a move renumbers nodes | It is fixed while pulls are out |
