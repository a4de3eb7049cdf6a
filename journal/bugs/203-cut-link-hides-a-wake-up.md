# Among many waits, one missed a write beyond a cut link for up to 16 s

Rank: 3. Status: fixed. Tests: `cases.links.cut_link_makes_wait_time_out`, `sim.Waits.OneAmongManyOldOnesHearsOfAWriteBeyondACutLink`.

A model that tried to break the fix of bug 104 wrote the script. A cut breaks only a connection that has something to deliver, so an origin with long holds did not notice it, and its wait could time out long after the write.

Origins and hops now send a few bytes each second on every link by which a long-held wait left (`peer/wait_links.h`). The kernel then breaks a cut one within 3 s, and the waits go another way.
One check a second for each range was rejected, as a large job has thousands of ranges and only hundreds of links. The script's wait now ends 2.7 s after the put. Its waits are young, and so have short holds since bug 202; the simulated test has old ones.
