# A chassis comes back through a full uplink

The case is that of [bug 2113](bugs/2113-returning-chassis-takes-down-survivors.md): 160 ranks in four chassis, whose uplinks carry 6,000 packets a second, and a cut of 34 s.

## What the counts showed

The bug was blamed on dials. A build that counted each rank's messages by type showed that the others' calls had collapsed before the chassis came back.
At 30 s every primary began to rewrite its blocks. Round trips then took 0.8 to 1.8 s, over 100 fragments a second were given up, and the job stayed so for 20 s.

Rewrites were meant to rest while small calls are slow. That measure stood at 15 to 19 ms throughout, as it counts only answered calls, and fades while there are none.

## The rules

1. A rewrite also takes its longest rest while any round trip has lately taken over 0.1 s. Primaries begin, and end such a rest, at moments spread over 50 ms for each rank, up to 8 s. Critical and awaited rewrites still wait for nothing.
2. A suspended rank whose dial queues for over 0.1 s rests between dials, as a rank that is up does. It asks to return once its links are open, or after a random 12 to 25 s.
   Until then its calls take the links that it has, and nobody dials it. A rank that a range or the floor needs does not wait.

| One run each, on four cores of a busy machine | The others' small calls served, in the worst 5 s | Segments resent in 25 s | Healthy ranks suspended |
|---|---|---|---|
| Before, twice | 5%, 4% | 34,000; 45,000 | 0, 0 |
| Rule 1 | 38% | Over 24,000 | 15 |
| Both, twice | 100%, 100% | 2,500; 3,400 | 0, 0 |

The dials did not become fewer: about 5,300 against 6,500. They take the room that is left, and no call waits for one.

| Not built | Why |
|---|---|
| A budget for all dials, in the link policy | It cannot tell a return's from those that a failover needs |
| Dropping old messages that wait for a dial | The chassis delivers 30,000 of old generations, but they share packets, and did no harm with both rules |
| Pacing by any slow probe, and not only by a dial | A rank that paused in an overloaded job still has its links, and would be kept out for nothing |

## What is left

- Critical rewrites keep to no pace. Where the loss of a domain leaves blocks with no spare fragment, they may still fill the uplinks. That was not tried.
- A first form of rule 1 drew one random number less at start-up. Two simulated tests then failed, so they pass by their seeds, and each is a lead.
  In `sim.CutReader` 5 of 160 blocks were unread after eight tries. In `sim.SlowPair.LeavesAPlaceForAHealthyWriter` a put had its place at once, but took 0.56 s to reach its keepers, of which two are slow.

Those leads were followed with `HOLDFAST_SCRIPT_SEED` from 2 to 31, in simulation.

| Test | Seeds that fail, of 30 | What they show |
|---|---|---|
| `CutReader` | 7 before messages went round bad links, and none since | Up to 15 of 160 blocks were unread after eight tries |
| `SlowPair.LeavesAPlaceForAHealthyWriter` | 6 | In the one that was traced, the put had its place at once and its scatter took 0.7 s. The test allows 0.4 s, and the manual 2 |
| `SlowPair.GivesUpMemoryToAHealthyWriterAndStillEnds` | 1 | The healthy writer's first try ends `Unavailable`. Not traced |

With three chassis the return was still a storm: see [return-storms.md](return-storms.md).
