# In a large job, a node that takes no new connections makes calls on its large values fail for good

Rank: 2. Status: fixed. Tests: `cases.links.node_without_new_links_fails_blocks`.

**Found by** a model testing the core, in a recorded load on 208 ranks with faults that last.

**How it showed.** A firewall on one of 52 nodes dropped new connections, and left open ones alone. Ten healthy ranks each repeated a put or a get of 60 KB to 8 MiB whose primary was there.
For 40 s nearly all puts ended `Unknown` and gets `Unavailable`; six callers never succeeded. Small calls worked, nobody was suspended, and `status` said `SAFE`.
The case showed it in 3 of 3 runs, by its get, and in 0 of 3 controls. A job of 24 ranks was hardly hurt. A bad link that holds up calls is to get one end suspended, or be routed around.

**Cause.** A large job dials its links for large values when it needs them, and a reader dials the primary to pull. A hop needs such a dial too, so the get still failed once there were [detours](../detours.md) (1 of 1 runs).
Heartbeats and rounds use links that are open, so nobody complained.

**Fix.** Once a check of a link has found no way, each later one also sends `DialBack` along the routes, whose links are open. The peer then opens both lanes from its end.

**Test.** The case passed in 3 of 3 runs after the fix.

**Cost.** One routed small message for each such check of a rank that is up, and up to two dials there. Calls can fail until the first check has failed.
