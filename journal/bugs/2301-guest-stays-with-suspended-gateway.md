# A guest stays for good with a suspended gateway whose path drops large packets

Rank: 2. Status: fixed. Tests: `cases.guests.guest_stays_with_gateway_that_drops_large_packets`.

**Found by** a model testing the core under faults that last.

**How it showed.** One of 12 nodes lost its packets of over 1,400 bytes to and from the others, as with a wrong MTU. The job suspended it and served on.
A guest on a host of its own reached every rank, and had its gateway on that node. All of its puts of 5,000 bytes ended `Unknown` for as long as the fault lasted, 32 to 40 s, in 4 of 4 runs.
When the node lost all packets, the guest moved within 2 s (2 of 2). The manual says that a guest moves if its rank fails.

**Cause.** The gateway's echo reports only `hears_nobody`, and small probes still pass. A gateway that knows that it is suspended for a bad path neither sends its guests away nor refuses new ones,
and a guest draws no conclusion from calls that keep failing. See also [bug 2300](2300-guest-stays-with-two-cut-off-nodes.md).

**Fix.** The echo also says whether the gateway is in doubt, as it is when its own view has suspended it. The guest then moves once a call has failed or is overdue.
Doubt alone is not enough, as a move leaves writes unknown.

**Test.** The case passed in 1 of 1 runs with the fix.

**Cost.** Writes without `retry_for` that are under way at the move end `Unknown`.
