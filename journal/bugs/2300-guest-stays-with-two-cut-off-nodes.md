# A guest stays for good with a gateway that is cut off together with another node

Rank: 2. Status: fixed. Tests: `cases.guests.guest_stays_with_two_cut_off_nodes`.

**Found by** a model testing the core under faults that last.

**How it showed.** Two of 12 nodes, in different domains, were cut off from the rest and still reached each other. The job suspended them and served on.
A guest on a host of its own reached every rank, and had its gateway on one of the two. All of its calls failed for as long as the cut lasted, 32 to 40 s, in 4 of 4 runs.
With that node cut off alone, or with its whole domain, the guest moved within 2 s (4 of 4). The manual says that a guest moves if its rank fails.

**Cause.** A guest looks for another gateway only if an echo says `is_cut_off`. That is `Isolation::hears_nobody`, which is false while the rank hears any one rank outside its domain.
Neither the gateway nor the guest asks whether calls get through, or whether the council is within reach.

**Fix.** A gateway is also in doubt while one of its suspicions goes through many rounds with no result, as all do on the small side of a cut. Its guests then move as in [bug 2301](2301-guest-stays-with-suspended-gateway.md).

**Test.** The case passed in 1 of 1 runs with the fix, on an unoptimized build.

**Cost.** In a job that has lost its council, a guest with failing or overdue calls may change its gateway every 2 s.
