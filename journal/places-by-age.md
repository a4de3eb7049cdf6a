# Who gets a place for a block

Adds to [room-for-blocks.md](room-for-blocks.md) and [crowded-crews.md](crowded-crews.md).

## The problem

A range's primary gives out two things: memory, and in a job of over 192 ranks a turn, of which there are two. The rule was "of the blocks that fit, the oldest goes first".
That bounds no wait. A younger block may always fit where an older one never does, and nothing took a place back. Two busy nodes shut out all others and repair
(bugs [2110](bugs/2110-two-busy-nodes-starve-other-writers.md) and [2013](bugs/2013-two-busy-nodes-stop-repair-of-blocks.md)), and so did dead or slow ones
([2109](bugs/2109-dead-writers-keep-range-from-blocks.md), [2118](bugs/2118-two-slow-writers-shut-range-for-long.md)).

## The rules

| Rule | What it bounds |
|---|---|
| A block passes an older one only if that would fit beside all that have passed it | A block waits only for older ones, and for those that were under way when it came |
| A turn lasts 0.8 s, plus eight times the primary's extra delay of a round trip | The line moves at least that often, whatever its writers do |
| After 2 s a block is cancelled if a prompt node lacks memory, unless it is the oldest such block | Slow writers keep one block's memory from a prompt one |
| A write whose origin is suspended is refused | The dead hold nothing |
| A rewrite needs no turn, and is the oldest | Repair does not depend on the writers |

Nodes that are known to be slow still share one turn, of 2 s. With 0.8 s, both slow nodes of `sim.SlowPair` sent at once again. They are keepers too, so a healthy put took 0.76 s where the test allows 0.4.

The oldest slow block is spared so that it ends. One block of another node fits beside it, however large both are.

## Options

These were weighed, and not built.

| Option | Why not |
|---|---|
| Nobody passes | A slow node's second block, which waits for its own first, would hold up all behind it |
| Only the oldest waiter is protected | That may be such a block, and the second oldest then starves |
| A rewrite goes first, but needs a turn | A range rewrites one block at a time, so each of thousands could wait 0.8 s |
| Cancel a slow block to free its turn | The turn guards the crew's processors, which a slow writer hardly uses. Where the crew itself is slow, it would waste the work done |
| No limit on nodes | The collapse of [crowded-crews.md](crowded-crews.md) returns |
