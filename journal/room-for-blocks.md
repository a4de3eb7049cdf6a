# Room for the blocks that are under way

Follows [bug 99](bugs/099-blocks-pile-up-in-holders.md) and [bug 105](bugs/105-slow-puts-hold-up-repair.md). A block takes memory on every holder from its first byte until its write commits. Something has to make the next one wait.

| Option | Result |
|---|---|
| Each rank counts all that it holds, and pulls no more beyond a limit | Rejected by reasoning. Neighbouring ranges have the same holders. With values of 64 MiB each holder has its own and one other, and each waits for a follower that is full |
| That, and a follower that has waited long has the write cancelled | Rejected: the same four writes meet again, so it trades the deadlock for a livelock |
| That, and a follower drops a younger value for an older one | Rejected: the log then stands still while dropped values are sent again |
| Count the bytes that have arrived, not whole values | Rejected: many half values fill the room, and none can finish |
| **Only the primary makes a block wait, within a limit for its range** | Kept. A block that waits holds nothing, so there is no cycle, and followers hold only what primaries have let in |

The limit is 32 MiB plus half of the room for data that the fullest holder has, divided by the number of copies. So in a store with room, blocks under way are within the budget, and a full store still moves.
The largest block of a range is not counted. Any size then fits, and a huge block from a slow writer leaves the whole limit to the others. Beside it one other of any size fits too ([bug 2502](bugs/2502-one-slow-writer-shuts-fuller-range.md)). One node's blocks may take half of the limit, and so may those of all nodes whose last block was slow ([bug 205](bugs/205-slow-node-fills-block-room.md)).

The price of having no deadlock is that a rank's bound has one largest value for each of its ranges, or two beside a slow writer. It is reached only if all of them are written with such values at once.
A stricter bound would need the holders to agree on whose turn it is before each huge block.

Two huge blocks to one range go one after the other if the second exceeds the limit: with four copies and an empty budget of 256 MiB, above 33 MiB.

So the manual's 200 MiB beyond the budget holds only for values of up to 8 MiB. By reasoning, it cannot for 64 MiB: a rank's own two values and one freed one leave no room for a block that it receives.
Taking turns would let one slow writer hold up the huge blocks of all ranges that share a holder, and charging them to the budget would refuse writes that fit today.
