# A guest stays for good with a cut-off gateway that misses no heartbeat

Rank: 2. Status: fixed. Tests: `cases.guests.guest_stays_with_gateway_that_misses_nobody`, `cases.guests.guest_stays_with_two_cut_off_nodes`, `cases.guests.guest_believes_gateway_that_misses_nobody`.

**Found by** CI, in the second of those cases.

**How it showed.** Two of 12 nodes were cut off together. In 2 of 96 runs all puts of a guest failed for 32 s, and in 4 more they failed for 7 s or longer.
The guest had left its gateway in time. But it picks the next at random, and one time in eleven that is the other node of the two.

**Cause.** The fix of [bug 2300](2300-guest-stays-with-two-cut-off-nodes.md) took all ranks on the small side of a cut to have a suspicion that gets stuck. A rank that watches only a rank of its own side has none.
It got one only by luck, when the guest wrote to a range that it leads. Benches and thin ranks were the first guesses, as they had landed last. The gap is in neither.

**Fix.** A guest whose call has failed or is overdue says so in its echo. Its gateway then doubts a neighbour on another node, once a second, unless it has doubts already. An answer to one probe ends that doubt.
A guest that only asks about the job always says so, as it had the same gap ([bug 2926](2926-guest-believes-cut-off-gateway.md)).

| Not chosen | Why |
|---|---|
| A guest moves whenever its calls fail | In an overload all guests would move, and each move leaves writes unknown |
| Heartbeats pass a rank's doubt on along the ring | One stuck rank would put much of a healthy job in doubt |
| The gateway probes the council | Every gateway of an overloaded job would dial the same nine ranks |

**Test.** The first case puts the guest on such a gateway from the start. It failed in 8 of 8 runs before the fix, and the third case in 4 of 4.
With the fix each of the three passed 96 runs or more. The longest took 15 s.

**Cost.** A probe a second from each gateway that has such a guest. A long wait counts as overdue.
