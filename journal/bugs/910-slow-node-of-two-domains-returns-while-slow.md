# With two domains and a limited uplink, a slow node returns from its suspension while it is still slow

Rank: 3. Status: fixed. Tests: `cases.links.slow_node_of_two_domains_returns_while_slow`.

**Found by** a model that tried to break the fix of [bug 904](904-slow-link-between-two-domains-keeps-node-out.md), which caused it.

**How it shows.** The uplinks have 200 Mbit/s, and one node 10. It returned within 45 s in 5 of 7 runs, and in none of 7 before that fix. A few large puts can then fail until it is found again. No answer was wrong.
With unlimited uplinks it returned in 1 of 7 runs, and in 1 of 3 before, so there is also an older and rarer way.

**Cause.** Read from the code, and not traced. `control_for` now gives an examiner in the other domain a control behind the uplink. That control is slow too, and the suspect's limit is four times its time.
Once the suspect is within that, `on_slow_control` runs out of far controls and passes it.

**Why it stayed open.** No fix was tried, for lack of time to test a change to the protocol. The fix of bug 904 stays, as a healthy node that never returns is worse.

**Test.** The case waits only 15 s for the return, to be short, and showed the fault in 1 of 8 runs.

**Fix.** The test compares rates over a time, and not the times of a probe that stops growing when a control is slow ([slow-nodes.md](../slow-nodes.md)). 10 Mbit/s against 200 fails it.
