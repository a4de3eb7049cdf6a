# Several ranks on one slow node still shut other ranks' blocks out of a range

Rank: 3. Status: fixed. Tests: `cases.memory.slow_node_fills_block_room`.

A model that tried to break the fix of bug 112 ran six slow writers on one node. Each had its own share of the range's room, and each had to be found slow by itself.

Shares of the room, and the windows of slow senders, now go by node. So that several slow nodes cannot do the same, all nodes whose last block took over 1 s share one half of the room. The tester saw the script fail before this change; now 0 of 65 puts fail.
Nodes that turn out slow all at once can still fill the room for the length of their first blocks.
