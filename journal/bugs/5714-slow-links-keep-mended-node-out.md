# On very slow links a mended node stays out, and most blocks fail beside two slow domains

Rank: 2. Status: open. Tests: none yet.

**Found by** models testing bad links, and by the seed search. These were in [the leads](../leads.md). None is traced, so they may have several causes.

| What happened | Seen |
|---|---|
| With uplinks of 5 Mbit/s for all three domains, a mended node was still suspended after 25 s | 2 of 4 runs |
| A node stayed out for 60 and 90 s on a starved host | Once each, in `cut_link_keeps_returned_holder_out` and `two_slow_nodes_vouch_for_each_other` |
| With four copies and two slow domains of two nodes, 35 of 39 blocks failed in 65 s. Three of the four nodes had gone, and ranges still needed the fourth | One run |
| A hedged request went back and forth between two ranks for about 40 hops. It should not return to a rank that it has passed | Seed 7400634, at 1909273c |
