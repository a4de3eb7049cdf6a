# A returning guest's backlog stalled its new gateway's own calls

Rank: 3. Status: fixed. Tests: `runtime.SharesOfCalls.ARankAndItsGuestPassAVisitorsBacklog`.

In every run on real machines, the longest stall of a small call came when the chassis returned, not when it left: 1.6 to 2.2 s.

**Cause.** I had blamed the refill. But the stall began before the first returning rank was admitted, and struck only the job's listed contacts.
A guest whose rank is cut off moves to the first contact that answers. Each brought about 300 calls, some contacts got two guests, and a rank serves its oldest call first.

**Fix.** A process with at most a quarter of the mean number of calls at a rank takes turns with all the rest, as a lone call already did.
Not moving the guest would have left it down whenever its own rank stays cut off. Bounding each guest's calls would have slowed every guest's batches.
