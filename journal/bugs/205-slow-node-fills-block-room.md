# Several ranks on one slow node still shut other ranks' blocks out of a range

Rank: 3. Status: open. Tests: `cases.memory.slow_node_fills_block_room`.

A model that tried to break the fix of bug 112 ran six slow writers on one node. Each had its own share of the range's room, and each had to be found slow by itself.

Shares of the room, and the windows of slow senders, now go by node. So that several slow nodes cannot do the same, all nodes whose last block took over 1 s share one half of the room. The tester saw the script fail before this change; now 0 of 65 puts fail.
Nodes that turn out slow all at once can still fill the room for the length of their first blocks.

**Open again.** In one run of CI, while the host withheld a quarter or more of the processor time, six puts in a row failed, for 10 s. Of 24 runs at once afterwards, six had one or two failed puts, which the case allows.
It was not traced. The suspect is `NodeTurns`: a model testing the core saw puts of blocks end unstarted after one had failed on busy cores, and thought that this may last 10 s.
