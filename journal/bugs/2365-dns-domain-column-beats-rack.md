# A table's column of DNS domains is taken for the failure domains, so one rack loses keys

Rank: 1. Status: fixed. Tests: `cases.topology.dns_domain_column_beats_rack`, `kademlia.TopologyFile.KnowsATitleThatEndsInAShortenedNumber`.

**Found by** a model testing the operator's tools.

**How it showed.** An inventory had `Host,Domain,Rack`, with `cpu.example.org` and `gpu.example.org`. `status` said that the job survives any one domain, but some keys had all copies in one rack, and went with it, in 4 of 4 runs and 0 of 2 controls. A file that could be misread is to be refused.

**Cause.** `kDomainTitles` in `src/config/topology/columns.cpp` ranks `domain` above `rack`, as the manual says, though in an inventory that title often means DNS. The two together are not refused.

**Fix.** `domain` beside another title of hardware is refused. `Chassis No.`, which a lead said was passed over for `Rack`, is now a title.

**Cost.** A table whose `domain` was meant must call it `failure_domain`.
