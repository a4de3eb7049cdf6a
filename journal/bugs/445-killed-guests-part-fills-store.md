# The chunks of a part that a killed guest was putting kept its restarts from saving

Rank: 3. Status: fixed. Tests: `cases.checkpoints.killed_guests_part_blocks_its_restart`.

**Found by** a model testing the clients.

**Cause.** Erasing a discarded step left the uploads of guests, which are given up only after a minute.

**Fix.** It gives up every upload of those keys, as none can count any more.
