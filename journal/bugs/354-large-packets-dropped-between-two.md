# If large packets were dropped between two nodes only, their ranges' large puts failed for good

Rank: 2. Status: fixed. Tests: `cases.links.one_link_drops_large_packets`.

A model testing the core dropped packets of over 1,400 bytes between a primary and one follower. All 19 puts of 200 KB failed, and nothing was logged.

**Cause.** The path test found the follower slow, and the council wants that from two nodes, as the accuser's own port may be to blame. No other node had a reason to complain.

**Fix.** If the third node of the test exchanges large packets with both ends, the fault lies between them. The second such result in a row is reported as a cut for large packets, and one end is suspended until they pass. Then 2 of 101 puts failed.

**Cost.** As with any cut, that can stall a range until it is copied, though its small calls had worked.
