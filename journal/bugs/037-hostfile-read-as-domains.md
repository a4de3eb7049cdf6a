# A hostfile with uneven counts of slots was read as failure domains

Rank: 1. Status: fixed. Tests: `kademlia.TopologyFile.RefusesHostfiles`.

**Found by** a model reading the code; [topology](../topology.md) had noted the gap.

**How it showed.** `n1 32`, `n2 31`, `n3 16` gave three domains, named after the counts. Nodes of one chassis could then count as several domains.

**Cause.** A guess: counts of slots were taken to be all equal or all even, and other numbers to be racks.

**Fix.** The guess is deleted. A file with no header, in which every line is one host and at most a number, is refused, and the message gives the header
that settles it. A range or a comma cannot be in a hostfile, so `n[1-64] 1` is still read.

**Test.** It failed on three new files before the fix.

**Cost.** `n1 1`, `n2 2` now needs the header `host domain`. The earlier design kept that form because it is ordinary. But the two mistakes
are unequal: a refusal costs one line, and a misreading can cost the data.
