# When a chassis returns after a cut, the other chassis lose nearly all of their calls for 15 s

Rank: 2. Status: open. Tests: `cases.overload.returning_chassis_takes_down_survivors`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** 160 ranks run on 32 nodes in four chassis. Each chassis has the same uplink, of 6,000 packets a second with a queue of 0.3 s, which the load keeps 60 to 75% full. One uplink is cut for 34 s, which the others ride out. From its return on, every node and link is healthy. In some runs nodes of the other chassis are then suspended for silence, and ranges become unavailable.
Breaks docs/guarantees.md (no storm takes down survivors), docs/api.md (calls keep a third of a link), and at times docs/recovery.md.
--control cuts nothing. --cut=SECONDS, --packets=N and --queue=MS change the figures above.

**Cause**, counted but not traced: the return brings 6,000 to 9,000 dials and 40,000 resent segments, which fill the uplinks, while the cores need not be full. DialBudget (flow/dial_budget.h) spaces only dials that go unanswered. A cut of 22 s, after which nothing has been replaced, does much the same. Uplinks that are under half full, with a queue of 0.1 s, get through it.
