# A repeated call starved for over 30 s beside lossy nodes, and for over 4 s in an overloaded job

Rank: 2. Status: fixed. Tests: `cases.overload.repeated_call_starves`, `cases.overload.repeated_call_waits_in_overload`, `sim.Admission.ARepeatedCallIsServedOnARankWhoseWindowHasClosed`, `sim.Seeds/BadLinks.NodesThatLoseAThirdOfTheirPacketsLeaveThoughARangeMustBeCopied`.

It was a known limit ([starved-calls.md](../starved-calls.md)), and a model testing stress wrote the script. It had two causes.

## Nodes that lose packets stayed in

Three of a range's four nodes have 2 Mbit/s and lose 30% of their packets. Nobody was suspended, and every round of those ranges waited for TCP. No socket option mends that:
the longest waits were 30 to 46 s, 22 to 36 s with `tcp_thin_linear_timeouts`, and 35 to 45 s with a `tcp_rto_max_ms` of 1 s.

**Fix.** Each rank reads TCP's count of resent packets twice a second (`LossyNodes`). It complains of a node that has lost a quarter of them for 2 s, if as many other nodes lose next to none.
On the word of two nodes the council suspends it, even if ranges must then be copied first, as long as each keeps a sound holder. The longest wait was then 2.6 s in two runs.
Probes were not used, as their delays do not tell loss from a starved process. With a fifth for a quarter, a machine that only queues and drops went too.

**Cost.** One system call for each link in use, twice a second. A range that has two lossy holders is down while it is copied. A node that loses less stays, and is slow.

## A node's window took seconds to close

At 2.4 times a simulated job's capacity, the slowest repeated calls all began in the flood's first seconds. Each origin's window for the hottest node was 16 KB, of which it used two.
Six rounds of halving passed before any origin sent less, while that port dropped packets and TCP backed off. Later ones waited, try after try, for the pause of a closed window.

**Fix.** While a rank's other answers are slow too, a node's window shrinks from what is in use, down to four calls. And a light call that goes ahead waits only for its own rank's window once it has waited 1.6 s.

| Simulated, seeds 1 to 8 | Longest repeated call | Why not |
|---|---|---|
| Before | 3.0 to 5.2 s | |
| Only the second rule | 3.8 to 4.7 s | |
| Every window shrinks from what is in use | 2.7 to 3.5 s | A cut or a silent chassis closes windows too, and ten tests failed |
| That, only after a round with answers | 2.8 to 4.8 s | The hot node's first rounds have none |
| That, only a node's window, after any round | 2.8 to 3.5 s | Calls went round a cut 0.4 s later |
| Only the first rule | 3.4 to 4.5 s | |
| **Both rules** | 2.6 to 3.7 s; seeds 9 to 16, 2.6 to 3.6 s | |

The simulated test had been replaced by an expected failure when another fix moved its seed over the limit. It is back as it was, and the case holds eight seeds to the same 4 s.
