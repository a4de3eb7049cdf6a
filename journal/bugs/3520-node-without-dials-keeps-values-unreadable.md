# Values of 60 KB on a node that can neither take nor make connections stay unreadable, in a `SAFE` job

Rank: 2. Status: open. Tests: `cases.links.node_without_dials_keeps_some_values_unreadable`.

**Found by** a model testing the fix of [bug 2949](2949-node-without-dials-either-way.md).

**How it shows.** In a job of 26 nodes of 8 ranks, one node dropped new connections both ways. Each of its ranks was the primary of one value of 60 KB.
Every get of 4 and of 6 of those failed for 35 s (2 of 2 runs; the control passed). In three longer runs some keys failed to the end, in one for 85 s, and in two of them puts did too.
Nobody was suspended, and `status` said `SAFE`. A bad link is to get one end suspended, or be routed around.
At 1a94ae0c all 8 keys failed (1 run).

**Cause.** `LinkChecks::fellow_holders` counts on an open link for large values between a primary and its followers. But a value of up to 128 KiB reaches them in an `Append`, on the link for small messages.
So they have the other link only by chance. In one run `ss` showed it for two of the eight primaries, and just their keys were read. The case of bug 2949 has only one key.

The reader's link for small messages was open to all eight.
